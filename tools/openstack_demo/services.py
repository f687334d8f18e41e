"""OpenStack's control plane, with its database and its queue."""

import sys
from functools import partial
from pathlib import Path
from string import Template
from typing import Any

import amqp
from keystoneauth1 import identity, session

from processes import CONTROL_ADDRESS, TIMEOUT_SECONDS, CloudError, Daemon, run_concurrently, run_program

CREDENTIALS = {"auth_url": f"http://{CONTROL_ADDRESS}:5000/v3", "username": "admin", "password": "admin",
               "project_name": "admin", "user_domain_id": "default", "project_domain_id": "default"}
ENDPOINTS = {"identity": "5000/v3", "placement": "8778", "image": "9292", "network": "9696",
             "volumev3": "8776/v3", "compute": "8774/v2.1"}
API_VERSIONS = {"compute": "compute 2.93", "volumev3": "volume 3.67"}
DATABASES = ["keystone", "placement", "glance", "neutron", "cinder", "nova", "nova_api", "nova_cell0"]


def make_module_command(module: str) -> list[str]:
    """Debian has each service's launcher in a package of its own, with the systemd unit."""
    return [sys.executable, "-c", f"import sys, {module} as service; sys.exit(service.main())"]


def has_consumer(queue_name: str) -> bool:
    """A call to a service is lost until it has declared its queue."""
    with amqp.Connection(CONTROL_ADDRESS, connect_timeout=TIMEOUT_SECONDS) as connection:
        try:
            return bool(connection.channel().queue_declare(queue_name, passive=True).consumer_count)
        except amqp.NotFound:
            return False


class Services:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._session = session.Session(identity.v3.Password(**CREDENTIALS), timeout=TIMEOUT_SECONDS)

    def call_api(self, service_type: str, method: str, path: str, body: object = None,
                 data: bytes | None = None) -> Any:
        """Returns the JSON response, if there is one. A status of 400 or more raises CloudError."""
        headers = {"Content-Type": "application/octet-stream"} if data else {}
        if service_type in API_VERSIONS:
            headers["OpenStack-API-Version"] = API_VERSIONS[service_type]
        response = self._session.request(f"http://{CONTROL_ADDRESS}:{ENDPOINTS[service_type]}{path}", method,
                                         json=body, data=data, headers=headers, raise_exc=False)
        if not response.ok:
            raise CloudError(f"{method} {path} returned {response.status_code}: {response.text}")
        return response.json() if response.content else None

    def write_config(self, name: str, template_names: list[str], **values: str) -> Path:
        """Joins files of config/. The first one after common.conf names the service."""
        paths = [Path(__file__).parent / f"config/{stem}.conf" for stem in ["common", *template_names]]
        credentials = [f"{key} = {value}" for key, value in {"auth_type": "password", **CREDENTIALS}.items()]
        path = self.directory / name / f"{template_names[0]}.conf"
        path.parent.mkdir(exist_ok=True)
        path.write_text(Template("\n".join(path.read_text() for path in paths)).substitute(
            values, address=CONTROL_ADDRESS, directory=self.directory, service=template_names[0],
            credentials="\n".join(credentials)))
        return path

    def start(self) -> None:
        queue = self._start_queue()
        self._start_database()
        run_concurrently(self._start_keystone, self._start_placement, self._start_glance,
                         partial(self._start_neutron, queue), partial(self._start_cinder, queue),
                         self._create_nova_databases)
        # Nova's services exit unless Keystone and Placement answer.
        self._start_programs("nova", "api_os_compute", 8774, conductor="conductor", scheduler="scheduler")

    def manage_service(self, service: str, *arguments: object) -> None:
        run_program(f"{service}-manage", "--config-file", self._get_config_path(service), *arguments)

    def _get_config_path(self, service: str) -> Path:
        return self.directory / service / f"{service}.conf"

    def _start_service(self, service: str, module: str) -> Daemon:
        return Daemon(self.directory, f"{service}-{module.rpartition('.')[2]}", *make_module_command(module),
                      "--config-file", self._get_config_path(service))

    def _start_programs(self, service: str, api_program: str, port: int, **queue_names: str) -> None:
        """Starts the API, and the programs that are the keys of queue_names."""
        daemons = {program: self._start_service(service, f"{service}.cmd.{program}")
                   for program in queue_names}
        self._start_service(service, f"{service}.cmd.{api_program}").wait_for_port(port)
        for program, daemon in daemons.items():
            daemon.wait_until_ready(partial(has_consumer, queue_names[program]))

    def _start_wsgi_service(self, service: str, script: str, port: int) -> None:
        Daemon(self.directory, service, "uwsgi_python311", "--http-socket", f"{CONTROL_ADDRESS}:{port}",
               "--wsgi-file", f"/usr/bin/{script}", "--threads", 8, "--need-app", "--buffer-size", 65535,
               "--add-header", "Connection: close",
               "--env", f"OS_{service.upper()}_CONFIG_DIR={self.directory / service}").wait_for_port(port)

    def _start_queue(self) -> Daemon:
        directory = Path("/run/rabbitmq")
        directory.mkdir()
        # A machine with little free space would otherwise block the publishers.
        (directory / "rabbitmq.conf").write_text("loopback_users = none\ndisk_free_limit.absolute = 1MB\n"
                                                 "handshake_timeout = 600000\n")
        return Daemon(self.directory, "rabbitmq", "env", f"HOME={directory}", "RABBITMQ_LOGS=-",
                      f"RABBITMQ_CONFIG_FILE={directory}/rabbitmq.conf", f"RABBITMQ_MNESIA_BASE={directory}",
                      f"RABBITMQ_LOG_BASE={directory}", f"RABBITMQ_ENABLED_PLUGINS_FILE={directory}/plugins",
                      "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 2 +sbwt none +sbwtdcpu none +sbwtdio none",
                      "/usr/lib/rabbitmq/bin/rabbitmq-server")

    def _start_database(self) -> None:
        # Temporary tables are named by PID, which is not unique outside this namespace.
        options = ["--no-defaults", "--user=root", "--datadir=/run/mariadb", "--tmpdir=/run",
                   "--innodb-use-native-aio=0"]
        run_program("mariadb-install-db", *options, "--force", "--auth-root-authentication-method=normal")
        socket_option = "--socket=/run/mariadb/socket"
        database = Daemon(self.directory, "mariadb", "mariadbd", *options, socket_option, "--skip-networking",
                          "--character-set-server=utf8", "--connect-timeout=600")
        database.wait_until_ready(lambda: "ready for connections" in database.read_log())
        run_program("mariadb", "--no-defaults", socket_option, "--execute",
                    "".join(f"create database {name};" for name in DATABASES))

    def _start_keystone(self) -> None:
        self.write_config("keystone", ["keystone"])
        self.manage_service("keystone", "db_sync")
        self.manage_service("keystone", "fernet_setup", "--keystone-user=root", "--keystone-group=root")
        self.manage_service("keystone", "bootstrap", "--bootstrap-password", CREDENTIALS["password"],
                            *(f"--bootstrap-{interface}-url={CREDENTIALS['auth_url']}"
                              for interface in ("public", "internal")))
        self._start_wsgi_service("keystone", "keystone-wsgi-public", 5000)
        for service_type, suffix in list(ENDPOINTS.items())[1:]:
            body = {"service": {"type": service_type, "name": service_type}}
            service = self.call_api("identity", "POST", "/services", body)["service"]
            self.call_api("identity", "POST", "/endpoints", {"endpoint": {
                "service_id": service["id"], "interface": "public",
                "url": f"http://{CONTROL_ADDRESS}:{suffix}"}})
        # The token has the service catalog of its time.
        self._session.invalidate()

    def _start_placement(self) -> None:
        self.write_config("placement", ["placement"])
        self.manage_service("placement", "db", "sync")
        self._start_wsgi_service("placement", "placement-api", 8778)

    def _start_glance(self) -> None:
        self.write_config("glance", ["glance"])
        self.manage_service("glance", "db", "sync")
        self._start_service("glance", "glance.cmd.api").wait_for_port(9292)

    def _start_neutron(self, queue: Daemon) -> None:
        run_program("neutron-db-manage", "--config-file", self.write_config("neutron", ["neutron"]),
                    "upgrade", "heads")
        queue.wait_for_port(5672)
        self._start_service("neutron", "neutron.cmd.eventlet.server").wait_for_port(9696)

    def _start_cinder(self, queue: Daemon) -> None:
        self.write_config("cinder", ["cinder"])
        self.manage_service("cinder", "db", "sync")
        queue.wait_for_port(5672)
        self._start_programs("cinder", "api", 8776, scheduler="cinder-scheduler",
                             volume="cinder-volume.control@handoff")

    def _create_nova_databases(self) -> None:
        self.write_config("nova", ["nova", "nova-control"])
        self.manage_service("nova", "api_db", "sync")
        self.manage_service("nova", "cell_v2", "map_cell0")
        self.manage_service("nova", "cell_v2", "create_cell")
        self.manage_service("nova", "db", "sync")
