"""Certificates for QEMU's own TLS migration."""
import subprocess
from pathlib import Path


def create_credentials(directory: Path, *key_options: str) -> None:
    """Creates the files that QEMU's tls-creds-x509 expects. key_options follow OpenSSL's -newkey."""
    def create_certificate(name: str, *options: str | Path) -> None:
        subprocess.run(["openssl", "req", "-x509", "-newkey", *key_options, "-noenc", "-subj", f"/CN={name}",
                        *options, "-keyout", directory / f"{name}-key.pem",
                        "-out", directory / f"{name}-cert.pem"], check=True, capture_output=True)

    create_certificate("ca")
    for role in ("client", "server"):
        create_certificate(role, "-addext", "subjectAltName=IP:127.0.0.1",
                           "-addext", "basicConstraints=CA:FALSE",
                           "-CA", directory / "ca-cert.pem", "-CAkey", directory / "ca-key.pem")
