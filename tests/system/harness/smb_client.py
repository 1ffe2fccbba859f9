"""An SMB client that keeps files open between calls, through Samba's Python bindings."""

import contextlib
from collections.abc import Iterator

from samba import NTSTATUSError, credentials
from samba.samba3 import libsmb_samba_internal, param

SHARING_VIOLATION = 0xC0000043
READ_WRITE_ACCESS = 0x12019F
OPEN_IF = 3
DISCONNECT_TIMEOUT_MILLISECONDS = 200


class SmbError(Exception):
    def __init__(self, status: int, message: str) -> None:
        super().__init__(f"status={status:#x}: {message}")
        self.status = status


@contextlib.contextmanager
def translate_errors() -> Iterator[None]:
    try:
        yield
    except NTSTATUSError as error:
        raise SmbError(error.args[0] & 0xFFFFFFFF, error.args[1]) from None


class SmbConnection:
    """A session with a share on port 445. Each method can raise SmbError."""

    def __init__(
        self, address: str, user: str, password: str, timeout: int = 120, share: str = "studio"
    ) -> None:
        parameters = param.get_context()
        parameters.load("/dev/null")
        credential = credentials.Credentials()
        credential.guess(parameters)
        credential.set_kerberos_state(credentials.DONT_USE_KERBEROS)
        credential.set_username(user)
        credential.set_password(password)
        with translate_errors():
            self._connection = libsmb_samba_internal.Conn(address, share, parameters, credential)
        self._connection.settimeout(timeout * 1000)

    def __del__(self) -> None:
        """Samba's destructor waits for a reply, and may run only after the server was killed."""
        if hasattr(self, "_connection"):
            self._connection.settimeout(DISCONNECT_TIMEOUT_MILLISECONDS)

    def open_exclusively(self, name: str) -> int:
        """Creates the file if it is absent, and shares no access with other opens."""
        with translate_errors():
            options = {"DesiredAccess": READ_WRITE_ACCESS, "CreateDisposition": OPEN_IF}
            return int(self._connection.create(name, ShareAccess=0, **options))

    def write_data(self, handle: int, data: bytes, offset: int = 0) -> None:
        with translate_errors():
            self._connection.write(handle, data, offset)

    def read_data(self, handle: int, size: int, offset: int = 0) -> bytes:
        with translate_errors():
            return bytes(self._connection.read(handle, offset, size))

    def close_file(self, handle: int) -> None:
        with translate_errors():
            self._connection.close(handle)
