"""TLS certificates for nodes."""

import subprocess
from pathlib import Path


def create_certificate(directory: Path, ip_address: str, *host_names: str) -> list[str | Path]:
    """Returns the options of a node that presents and trusts a new self-signed certificate."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    names = ",".join([f"IP:{ip_address}", *(f"DNS:{name}" for name in host_names)])
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                    "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=node", "-addext",
                    f"subjectAltName={names}", "-keyout", key, "-out", certificate],
                   check=True, capture_output=True)
    return ["--tls-cert", certificate, "--tls-key", key, "--tls-ca", certificate]
