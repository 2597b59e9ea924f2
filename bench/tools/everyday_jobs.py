"""The jobs that time_jobs.py runs, and their inputs.

Each command is a bash script. It runs in the job's empty directory on the first client. $SECOND is
the same directory on the second client, $INPUT holds the inputs on the local disk, and $EPOCHFS is
this build's program.
"""

import random
import shlex
from dataclasses import dataclass
from pathlib import Path

FILES_PER_DIRECTORY = 20
TREE_FILE_COUNT = 2000


@dataclass(frozen=True)
class Job:
    name: str
    command: str  # The timed part.
    # Runs in $SECOND after `command`. Its output must be the same on every file system.
    result_command: str
    input_name: str  # A key of INPUT_COMMANDS.
    setup_command: str = ""


CREATE_ENVIRONMENT = (
    "micromamba create -qy --no-rc -r $INPUT/conda/root -c conda-forge --always-copy"
    " python=3.11 pandas scipy"
)
# Each runs once, in the directory $INPUT/NAME.
INPUT_COMMANDS = {
    "random": "head -c 512M /dev/urandom >data",
    "reads": """
        wgsim -S 1 -N 100000 -1 100 -2 100 ../genome.fa 1.fq 2.fq
        bwa index -p genome ../genome.fa
        cat 1.fq 2.fq 1.fq 2.fq >all.fq""",
    "tree": """
        tar -C .. -cf tree.tar files
        cp -r ../files repository && cd repository && git init -q -b main && git add .
        git -c user.name=test -c user.email=test@example.invalid commit -qm 'Add the tree'
        git gc -q""",
    "large-tree": "mkdir files; for index in {0..9}; do cp -a ../files files/$index; done",
    "sql": """
        echo 'CREATE TABLE rows(id INTEGER PRIMARY KEY, value TEXT);' | tee load.sql >commits.sql
        echo "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 300000)
              INSERT INTO rows SELECT id, printf('%0100d', id) FROM ids;" >>load.sql
        seq -f "INSERT INTO rows(value) VALUES ('%.0f');" 500 >>commits.sql""",
    "samples": """
        mkdir reads
        for seed in 1 2 3 4; do
          wgsim -S $seed -N 20000 -1 100 -2 100 ../genome.fa reads/${seed}_{1,2}.fq
        done""",
    "conda": f"{CREATE_ENVIRONMENT} -p $PWD/environment",
}

HASH_OUTPUT = "cksum <output"
HASH_ALIGNMENTS = "grep -v ^@PG output | cksum"
# tar would fail on CephFS, where a directory's size changes some time after its files.
HASH_TREE = """find files -printf '%p %y %m %U %G %Ts\\n' | sort | cksum
    find files -type f -exec cksum {} + | sort | cksum"""
HASH_ROWS = "sqlite3 database 'PRAGMA integrity_check; SELECT * FROM rows' | cksum"
EXTRACT_TREE = "tar -xf $INPUT/tree/tree.tar"
COPY_LARGE_TREE = "$EPOCHFS copy-tree $INPUT/large-tree/files files"
EDIT_READS = "sed s/A/a/ $INPUT/reads/all.fq >output"
COPY_DATA = "dd if=$INPUT/random/data of=$SECOND/output bs=4M"
READ_DATA = "dd if=output of=/dev/null"
MAP_DATA = """/usr/bin/python3 -c 'import mmap, os
mapping = mmap.mmap(os.open("output", os.O_RDONLY), 0, prot=mmap.PROT_READ)
while mapping.read(128 * 1024): pass'"""
IMPORT_MODULES = "environment/bin/python -c 'import pandas, scipy.stats; print(pandas.__version__)'"
INSTALL_MODULES = f"{CREATE_ENVIRONMENT} --offline -p $PWD/environment"
COPY_MODULES = "$EPOCHFS copy-tree $INPUT/conda/environment environment"
# The second client writes the tree, and the first has walked it once.
COPY_AND_WALK_TREE = "$EPOCHFS copy-tree $INPUT/files $SECOND/files; ls -lR files"
SNAKEFILE = shlex.quote(str(Path(__file__).resolve().with_name("Snakefile")))


def repeat_in_parallel(command: str, process_count: int) -> str:
    return f"""for _ in {{1..{process_count}}}; do {command} & pids+=($!); done
        for pid in "${{pids[@]}}"; do wait $pid; done"""


JOBS = [
    Job("write-4k", "dd if=$INPUT/random/data of=output bs=4K count=8K", HASH_OUTPUT, "random"),
    Job("write-128k", "dd if=$INPUT/random/data of=output bs=128K count=2K", HASH_OUTPUT, "random"),
    Job(
        "bwa",
        "bwa mem -t 4 $INPUT/reads/{genome,1.fq,2.fq} >output",
        HASH_ALIGNMENTS,
        "reads",
    ),
    Job(
        "minimap2",
        "minimap2 -t 4 -ax sr $INPUT/genome.fa $INPUT/reads/{1,2}.fq >output",
        HASH_ALIGNMENTS,
        "reads",
    ),
    Job("sed", EDIT_READS, HASH_OUTPUT, "reads"),
    Job("sed-stdbuf", f"stdbuf -o 4M {EDIT_READS}", HASH_OUTPUT, "reads"),
    Job("tar", EXTRACT_TREE, HASH_TREE, "tree"),
    Job("rsync", "rsync -a $INPUT/files .", HASH_TREE, "tree"),
    Job(
        "git-clone",
        "git clone -q --no-hardlinks $INPUT/tree/repository clone",
        "cd clone && git fsck --strict && git status --porcelain && git rev-parse HEAD",
        "tree",
    ),
    Job("cp", "cp -a $INPUT/large-tree/files .", HASH_TREE, "large-tree"),
    Job("copy-tree", COPY_LARGE_TREE, HASH_TREE, "large-tree"),
    Job("rm", "rm -r files", "ls -A", "large-tree", COPY_LARGE_TREE),
    Job("remove-tree", "$EPOCHFS remove-tree files", "ls -A", "large-tree", COPY_LARGE_TREE),
    Job("sqlite-load", "sqlite3 -bail database <$INPUT/sql/load.sql", HASH_ROWS, "sql"),
    Job("sqlite-commits", "sqlite3 -bail database <$INPUT/sql/commits.sql", HASH_ROWS, "sql"),
    Job("ls", "ls -lR files", HASH_TREE, "tree", COPY_AND_WALK_TREE),
    Job("du", "du -s files", HASH_TREE, "tree", COPY_AND_WALK_TREE),
    Job("find", "find files -name '*.txt' -size +1", HASH_TREE, "tree", COPY_AND_WALK_TREE),
    Job("chmod", "chmod -R g+w files", HASH_TREE, "tree", COPY_AND_WALK_TREE),
    Job("rm-small", "rm -r files", "ls -A", "tree", COPY_AND_WALK_TREE),
    Job(
        "git-status",
        "git -C clone status",
        "git -C clone status --porcelain",
        "tree",
        setup_command="$EPOCHFS copy-tree $INPUT/tree/repository clone; git -C clone status",
    ),
    Job(
        "snakemake",
        f"snakemake --snakefile {SNAKEFILE} --cores 4 --latency-wait 0 --config second=$SECOND",
        "bcftools view -H calls.vcf.gz | cksum",
        "samples",
        setup_command="cp -r $INPUT/genome.fa $INPUT/samples/reads .",
    ),
    Job(
        "reread",
        repeat_in_parallel(f"{READ_DATA} bs=128K", 6),
        HASH_OUTPUT,
        "random",
        setup_command=f"{COPY_DATA}; {READ_DATA} bs=128K",
    ),
    Job(
        "reread-mmap",
        repeat_in_parallel(MAP_DATA, 6),
        HASH_OUTPUT,
        "random",
        setup_command=f"{COPY_DATA}; {MAP_DATA}",
    ),
    Job(
        "read-4k",
        f"{READ_DATA} bs=4K",
        HASH_OUTPUT,
        "random",
        setup_command=f"{COPY_DATA} count=8",
    ),
    Job("micromamba", INSTALL_MODULES, IMPORT_MODULES, "conda"),
    Job(
        "import",
        IMPORT_MODULES,
        IMPORT_MODULES,
        "conda",
        setup_command=f"{COPY_MODULES}; {IMPORT_MODULES}",
    ),
    Job(
        "import-16",
        repeat_in_parallel(IMPORT_MODULES, 16),
        IMPORT_MODULES,
        "conda",
        setup_command=f"{COPY_MODULES}; {IMPORT_MODULES}",
    ),
]


def write_common_inputs(input_directory: Path) -> None:
    """Write genome.fa with 1 million bases, and the tree `files` with 256 B to 32 KiB per file."""
    generator = random.Random(1)
    bases = "".join(generator.choices("ACGT", k=1_000_000))
    for index in range(TREE_FILE_COUNT):
        path = input_directory / f"files/{index // FILES_PER_DIRECTORY}/{index}.txt"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(generator.randbytes(int(2 ** generator.uniform(7, 14))).hex())
    (input_directory / "genome.fa").write_text(f">chr1\n{bases}\n")
