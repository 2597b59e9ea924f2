"""Requests to the metrics endpoints and to etcd."""

import ssl
import urllib.request
from pathlib import Path


def create_etcd_tls_context(key_directory: Path) -> ssl.SSLContext:
    """Return a context that presents and trusts the etcd certificate in `key_directory`."""
    context = ssl.create_default_context(cafile=key_directory / "etcd.crt")
    context.load_cert_chain(key_directory / "etcd.crt", key_directory / "etcd.key")
    return context


def fetch_url(
    url: str,
    body: bytes | None = None,
    context: ssl.SSLContext | None = None,
    timeout_s: float | None = None,
) -> str:
    """Send a POST with `body`, or a GET without one. Raises OSError on failure."""
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with opener.open(url, body, timeout_s) as response:
        return str(response.read().decode())
