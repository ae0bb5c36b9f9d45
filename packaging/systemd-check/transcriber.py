"""Stands in for a faster-whisper service: it loads the model once, then answers health checks."""

import os
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

RELEASE_DIRECTORY = os.path.realpath("/var/lib/rackswarm-agent/current")
MODEL = Path(RELEASE_DIRECTORY, "model.bin").read_bytes()


class HealthHandler(BaseHTTPRequestHandler):
    """Answers every request with the model that the process has loaded."""

    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(MODEL)


if MODEL == b"broken":
    raise SystemExit("cannot load model.bin")
HTTPServer(("127.0.0.1", 9000), HealthHandler).serve_forever()
