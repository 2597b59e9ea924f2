#!/usr/bin/env bash
# Usage: write-man-page.sh PROGRAM OUTPUT_FILE
# Writes epochfs.1.gz from the --help text of every command.
set -euo pipefail
program=$1

print_help_sections() {
  local help_text subcommand
  help_text=$("$program" "$@" --help)
  printf '.SS "%s"\n.nf\n' "epochfs${1:+ $*}"
  sed 's/\\/\\e/g; s/-/\\-/g; s/^/\\\&/; s/`/\\(ga/g' <<<"$help_text"
  echo .fi
  while read -r subcommand; do
    print_help_sections "$@" "$subcommand"
  done < <(sed -n '/^Subcommands:/,/^$/s/^  \([a-z-]\+\).*/\1/p' <<<"$help_text")
}

{
  cat "$(dirname "$0")/man-page-header.roff"
  print_help_sections
} | gzip -9n >"$2"
