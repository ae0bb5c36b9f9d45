"""Creates a torrent, or runs one libtorrent peer with a fixed list of neighbors."""

import argparse
import os
import select
import shutil
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import libtorrent

PEER_PORT = 7071
POLL_INTERVAL_SECONDS = 0.05
# libtorrent forgets a neighbor that failed, and there is no tracker to name it again.
RECONNECT_INTERVAL_SECONDS = 2.0

# See journal/peer-comparison.md for the measurements behind these settings.
SESSION_SETTINGS = {
    "listen_interfaces": f"0.0.0.0:{PEER_PORT}",
    "alert_mask": libtorrent.alert_category.error | libtorrent.alert_category.status,
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "enable_incoming_utp": False,
    "enable_outgoing_utp": False,
    "in_enc_policy": libtorrent.enc_policy.disabled,
    "out_enc_policy": libtorrent.enc_policy.disabled,
    "unchoke_slots_limit": -1,
    "connections_limit": 2000,
    "connection_speed": 500,
    "torrent_connect_boost": 255,
    "min_reconnect_time": 1,
    "max_failcount": 30,
    "tick_interval": 100,
    "initial_picker_threshold": 0,
    "aio_threads": 2,
    "hashing_threads": 2,
}
UTP_SETTINGS = {
    "enable_incoming_utp": True,
    "enable_outgoing_utp": True,
    "enable_incoming_tcp": False,
    "enable_outgoing_tcp": False,
}


def create_torrent(source_directory: Path, output_path: Path, piece_size: int) -> None:
    """Hash source_directory, and atomically replace output_path with its torrent."""
    files = libtorrent.file_storage()
    # A stable order keeps unchanged data in the same pieces as in the previous release.
    for path in sorted(source_directory.rglob("*")):
        if path.is_file():
            status = path.stat()
            flags = files.flag_executable if status.st_mode & 0o100 else 0
            name = str(path.relative_to(source_directory.parent))
            files.add_file(name, status.st_size, flags)
    torrent = libtorrent.create_torrent(files, piece_size, libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(torrent, str(source_directory.parent))
    temporary_path = output_path.with_suffix(".tmp")
    temporary_path.write_bytes(libtorrent.bencode(torrent.generate()))
    temporary_path.replace(output_path)


@dataclass(frozen=True)
class Neighbor:
    """A peer that this one connects to."""

    address: str
    data_directory: Path

    @staticmethod
    def parse_argument(argument: str) -> "Neighbor":
        """Parse ADDRESS=DATA_DIRECTORY."""
        address, data_directory = argument.split("=", maxsplit=1)
        return Neighbor(address, Path(data_directory))


class Peer:
    """Downloads and seeds the announced torrent. With seed_directory, it only seeds."""

    def __init__(
        self,
        data_directory: Path,
        seed_directory: Path | None,
        neighbors: list[Neighbor],
        settings: dict[str, object],
    ) -> None:
        self.data_directory = data_directory
        self.seed_directory = seed_directory
        self.neighbors = neighbors
        self.pending_neighbors: list[Neighbor] = []
        self.next_reconnect_time = 0.0
        self.release_name = ""
        self.handle: libtorrent.torrent_handle | None = None
        # Flags of 0 load no plugins, so there is no peer exchange.
        self.session = libtorrent.session(settings, 0)

    def follow_announcements(self, announcement_path: Path) -> None:
        """Run until the process is killed."""
        loaded_time = 0
        # wait_for_alert returns a pointer into a queue that may be reallocated meanwhile,
        # which crashes the Python binding.
        alert_reader, alert_writer = os.pipe2(os.O_NONBLOCK)
        self.session.set_alert_fd(alert_writer)
        (self.data_directory / "ready").touch()
        while True:
            if announcement_path.exists():
                announced_time = announcement_path.stat().st_mtime_ns
                if announced_time != loaded_time:
                    loaded_time = announced_time
                    self.load_torrent(libtorrent.torrent_info(str(announcement_path)))
            if select.select([alert_reader], [], [], POLL_INTERVAL_SECONDS)[0]:
                os.read(alert_reader, select.PIPE_BUF)
            for alert in self.session.pop_alerts():
                self.handle_alert(alert)
            self.connect_neighbors()

    def load_torrent(self, torrent: libtorrent.torrent_info) -> None:
        """Replace the current torrent."""
        if self.handle is not None:
            self.session.remove_torrent(self.handle)
        self.release_name = torrent.name()
        parameters = libtorrent.add_torrent_params()
        parameters.ti = torrent
        parameters.save_path = str(self.seed_directory or self.data_directory)
        parameters.flags = libtorrent.torrent_flags.seed_mode if self.seed_directory else 0
        self.copy_active_files(torrent.files())
        # Initial peers connect slightly sooner than those given to connect_peer.
        # The delay lets the origin load the torrent first.
        if not self.seed_directory:
            time.sleep(2 * POLL_INTERVAL_SECONDS)
        parameters.peers = [(neighbor.address, PEER_PORT) for neighbor in self.neighbors]
        self.handle = self.session.add_torrent(parameters)

    def copy_active_files(self, files: libtorrent.file_storage) -> None:
        """Start from the active release's files, so that libtorrent keeps the equal pieces."""
        for index in range(files.num_files()):
            path = Path(files.file_path(index))
            source = self.data_directory / "current" / path.relative_to(self.release_name)
            destination = self.data_directory / path
            if source.exists() and not destination.exists():
                destination.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(source, destination)

    def handle_alert(self, alert: libtorrent.alert) -> None:
        """Advance through checking, downloading and activation."""
        if alert.category() & libtorrent.alert_category.error:
            print(alert.message(), file=sys.stderr, flush=True)
        if self.handle is None or getattr(alert, "handle", None) != self.handle:
            return
        if isinstance(alert, libtorrent.torrent_checked_alert):
            (self.data_directory / f"loaded-{self.release_name}").touch()
            self.next_reconnect_time = 0.0
        elif isinstance(alert, libtorrent.torrent_finished_alert) and not self.seed_directory:
            # A piece can pass its hash check from memory, before its write has finished.
            self.handle.flush_cache()
        elif isinstance(alert, libtorrent.cache_flushed_alert):
            self.activate_release()

    def connect_neighbors(self) -> None:
        """Connect to each neighbor once it has loaded the torrent, since it refuses before."""
        marker_name = f"loaded-{self.release_name}"
        if self.handle is None or not (self.data_directory / marker_name).exists():
            return
        if time.monotonic() >= self.next_reconnect_time:
            self.next_reconnect_time = time.monotonic() + RECONNECT_INTERVAL_SECONDS
            self.pending_neighbors = list(self.neighbors)
        for neighbor in list(self.pending_neighbors):
            if (neighbor.data_directory / marker_name).exists():
                self.handle.connect_peer((neighbor.address, PEER_PORT))
                self.pending_neighbors.remove(neighbor)

    def activate_release(self) -> None:
        """Switch the symlink `current`, without waiting for the data to be durable."""
        temporary_link = self.data_directory / "current.tmp"
        temporary_link.unlink(missing_ok=True)
        temporary_link.symlink_to(self.release_name)
        temporary_link.replace(self.data_directory / "current")


def run_command() -> None:
    """Run the subcommand in sys.argv."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--announcement", type=Path, required=True, help="the torrent file")
    commands = parser.add_subparsers(dest="command", required=True)
    create = commands.add_parser("create")
    create.add_argument("source_directory", type=Path)
    create.add_argument("--piece-size", type=int, required=True, help="in bytes")
    serve = commands.add_parser("serve")
    serve.add_argument("data_directory", type=Path)
    serve.add_argument("--seed-directory", type=Path, help="the parent of the releases")
    serve.add_argument("--neighbor", type=Neighbor.parse_argument, action="append", default=[])
    serve.add_argument("--max-requests", type=int, required=True, help="blocks per neighbor")
    serve.add_argument("--utp", action="store_true", help="use uTP instead of TCP")
    arguments = parser.parse_args()
    if arguments.command == "create":
        create_torrent(arguments.source_directory, arguments.announcement, arguments.piece_size)
    else:
        settings = SESSION_SETTINGS | {"max_out_request_queue": arguments.max_requests}
        peer = Peer(
            arguments.data_directory,
            arguments.seed_directory,
            arguments.neighbor,
            settings | (UTP_SETTINGS if arguments.utp else {}),
        )
        peer.follow_announcements(arguments.announcement)


if __name__ == "__main__":
    run_command()
