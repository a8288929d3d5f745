"""The etcd v3 API and the log service, over the JSON gateway and over gRPC. Messages are dicts, and bytes are str."""

import asyncio
import binascii
import json
import ssl

PORT, TLS_PORT = 2379, 2381

# field:number:type. b is bytes, s a string, i a number, t a truth value, e an enum, and * repeats.
MESSAGES = {
    "Header": "revision:3:i",
    "Kv": "key:1:b create_revision:2:i mod_revision:3:i version:4:i value:5:b lease:6:i",
    "Range": "key:1:b range_end:2:b revision:4:i serializable:7:t",
    "Ranged": "header:1:Header kvs:2:*Kv",
    "Put": "key:1:b value:2:b lease:3:i prev_kv:4:t",
    "Putted": "header:1:Header prev_kv:2:Kv",
    "Delete": "key:1:b range_end:2:b prev_kv:3:t",
    "Deleted": "header:1:Header deleted:2:i prev_kvs:3:*Kv",
    "Compare": "target:2:e key:3:b mod_revision:6:i",
    "Step": "request_range:1:Range request_put:2:Put request_delete_range:3:Delete request_txn:4:Txn",
    "Stepped": "response_range:1:Ranged response_put:2:Putted response_delete_range:3:Deleted response_txn:4:Txned",
    "Txn": "compare:1:*Compare success:2:*Step failure:3:*Step",
    "Txned": "header:1:Header succeeded:2:t responses:3:*Stepped",
    "Revision": "revision:1:i",
    "Hashed": "header:1:Header hash:2:i",
    "Done": "header:1:Header",
    "Create": "key:1:b range_end:2:b start_revision:3:i progress_notify:4:t prev_kv:6:t",
    "Watch": "create_request:1:Create",
    "Event": "type:1:e kv:2:Kv prev_kv:3:Kv",
    "Watched": "header:1:Header created:3:t canceled:4:t compact_revision:5:i events:11:*Event",
    "Grant": "TTL:1:i ID:2:i",
    "Id": "ID:1:i",
    "Lease": "header:1:Header ID:2:i TTL:3:i",
    "Lock": "name:1:b lease:2:i",
    "Locked": "header:1:Header key:2:b",
    "Key": "key:1:b",
    "Campaign": "name:1:b lease:2:i",
    "LeaderKey": "name:1:b key:2:b rev:3:i lease:4:i",
    "Elected": "header:1:Header leader:2:LeaderKey",
    "Resign": "leader:1:LeaderKey",
    "Receipt": "index:1:i hash:2:b",
    "Append": "data:1:b",
    "Record": "receipt:1:Receipt data:2:b",
    "Read": "from:1:i",
    "Page": "records:1:*Record next:2:i",
    "Verdict": "verdict:1:e",
    "Name": "name:1:s password:2:s",
    "Token": "token:2:s",
    "GrantRole": "user:1:s role:2:s",
    "RevokeRole": "name:1:s role:2:s",
    "Permission": "permType:1:e key:2:b range_end:3:b",
    "Permit": "name:1:s perm:2:Permission",
    "Forbid": "role:1:s key:2:b range_end:3:b",
    "AddMember": "peerURLs:1:*s isLearner:2:t",
    "Member": "ID:1:i peerURLs:3:*s",
    "Members": "members:2:*Member",
    "Alarm": "alarm:2:e",
    "Alarms": "alarms:2:*Alarm",
}
ENUMS = {"PUT": 0, "DELETE": 1, "IN_HISTORY": 1, "TRIMMED": 2, "CONTRADICTED": 3, "NOSPACE": 1, "CORRUPT": 2}
FIELDS = {name: {field: (int(number), kind.lstrip("*"), kind[0] == "*")
                 for field, number, kind in (f.split(":") for f in text.split())} for name, text in MESSAGES.items()}
NUMBERED = {name: {n: (f, k, many) for f, (n, k, many) in fields.items()} for name, fields in FIELDS.items()}

# The gateway's path: the gRPC method, the request and the response.
CALLS = {path: (method if "." in method else f"etcdserverpb.{method}", ask, answer)
         for path, method, ask, answer in map(str.split, """\
    kv/range KV/Range Range Ranged
    kv/put KV/Put Put Putted
    kv/deleterange KV/DeleteRange Delete Deleted
    kv/txn KV/Txn Txn Txned
    kv/compaction KV/Compact Revision Done
    watch Watch/Watch Watch Watched
    lease/grant Lease/LeaseGrant Grant Lease
    lease/revoke Lease/LeaseRevoke Id Done
    lease/keepalive Lease/LeaseKeepAlive Id Lease
    lease/timetolive Lease/LeaseTimeToLive Id Lease
    lock/lock v3lockpb.Lock/Lock Lock Locked
    lock/unlock v3lockpb.Lock/Unlock Key Done
    election/campaign v3electionpb.Election/Campaign Campaign Elected
    election/resign v3electionpb.Election/Resign Resign Done
    log/append caulk.v1.Log/Append Append Record
    log/read caulk.v1.Log/Read Read Page
    log/tail caulk.v1.Log/Tail Read Page
    log/check caulk.v1.Log/Check Record Verdict
    auth/enable Auth/AuthEnable Done Done
    auth/authenticate Auth/Authenticate Name Token
    auth/user/add Auth/UserAdd Name Done
    auth/user/delete Auth/UserDelete Name Done
    auth/user/changepw Auth/UserChangePassword Name Done
    auth/user/grant Auth/UserGrantRole GrantRole Done
    auth/user/revoke Auth/UserRevokeRole RevokeRole Done
    auth/role/add Auth/RoleAdd Name Done
    auth/role/grant Auth/RoleGrantPermission Permit Done
    auth/role/revoke Auth/RoleRevokePermission Forbid Done
    cluster/member/add Cluster/MemberAdd AddMember Done
    cluster/member/remove Cluster/MemberRemove Id Done
    cluster/member/list Cluster/MemberList Done Members
    maintenance/hashkv Maintenance/HashKV Revision Hashed
    maintenance/alarm Maintenance/Alarm Done Alarms""".splitlines())}


class Failed(Exception):
    """The node's error, or one that begins with "link:" if the node gave no answer."""


def convert(message, name, leaves):
    out, fields = {}, FIELDS[name]
    for field, value in message.items():
        if field in fields and value is not None:
            _, kind, many = fields[field]
            leaf = leaves.get(kind)
            if many:
                out[field] = [leaf(v) if leaf else convert(v, kind, leaves) for v in value]
            else:
                out[field] = leaf(value) if leaf else convert(value, kind, leaves)
    return out


TO_JSON = {"b": lambda v: binascii.b2a_base64(v.encode("latin-1"), newline=False).decode(),
           "s": str, "i": str, "t": bool, "e": int}
FROM_JSON = {"b": lambda v: binascii.a2b_base64(v).decode("latin-1"),
             "s": str, "i": int, "t": bool, "e": lambda v: ENUMS.get(v, v)}


def varint(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    out.append(n)
    return out


def encode(message, name):
    out = bytearray()
    for field, value in message.items():
        number, kind, many = FIELDS[name][field]
        for v in value if many else [value]:
            if kind in ("i", "t", "e"):
                out += varint(number << 3) + varint(int(v))
            else:
                data = v.encode("latin-1") if kind in ("b", "s") else encode(v, kind)
                out += varint(number << 3 | 2) + varint(len(data)) + data
    return bytes(out)


def decode(data, name):
    out, at = {}, 0
    while at < len(data):
        pair = []
        for _ in range(2):  # a tag, and then a number or a length
            n = shift = 0
            while data[at] > 127:
                n, shift, at = n | (data[at] & 127) << shift, shift + 7, at + 1
            pair.append(n | data[at] << shift)
            at += 1
        tag, value = pair
        if tag & 7 == 2:
            value, at = data[at:at + value], at + value
        if known := NUMBERED[name].get(tag >> 3):
            field, kind, many = known
            if kind in ("i", "t", "e"):
                value -= (value >> 63) << 64 if field == "TTL" else 0
            else:
                value = value.decode("latin-1") if kind in ("b", "s") else decode(value, kind)
            if many:
                out.setdefault(field, []).append(value)
            else:
                out[field] = value
    return out


class Json:
    """Nothing is ever sent twice. With a folder of certificates it speaks TLS, and shows the one of that `name`."""

    def __init__(self, certificates=None, name="client"):
        self.idle, self.port, self.tls = {}, TLS_PORT if certificates else PORT, None
        if certificates:
            self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            self.tls.load_verify_locations(certificates / "ca.pem")
            self.tls.load_cert_chain(certificates / f"{name}.pem", certificates / f"{name}.key")

    async def _send(self, host, path, ask, token):
        idle = self.idle.setdefault(host, [])
        while idle and (idle[-1][0].at_eof() or idle[-1][1].is_closing()):
            idle.pop()[1].close()
        reader, writer = idle.pop() if idle else await asyncio.open_connection(host, self.port, ssl=self.tls, limit=1 << 28)
        body = json.dumps(convert(ask, CALLS[path][1], TO_JSON))
        user = f"Authorization: {token}\r\n" if token else ""
        writer.write(f"POST /v3/{path} HTTP/1.1\r\nHost: {host}\r\n{user}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        return reader, writer

    @staticmethod
    async def _lines(reader):
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        if (at := head.find(b"content-length:")) >= 0:
            yield await reader.readexactly(int(head[at + 15:head.index(b"\r", at)]))
            return
        rest = b""
        while size := int(await reader.readuntil(b"\r\n"), 16):
            *lines, rest = (rest + (await reader.readexactly(size + 2))[:-2]).split(b"\n")
            for line in lines:
                yield line
        await reader.readline()
        if rest:
            yield rest

    @staticmethod
    def _parse(line, path):
        answer = json.loads(line)
        if error := answer.get("error") or answer.get("message"):
            raise Failed(error["message"] if isinstance(error, dict) else error)
        return convert(answer.get("result", answer), CALLS[path][2], FROM_JSON)

    async def call(self, host, path, ask, token, timeout):
        link = None
        try:
            async with asyncio.timeout(timeout):
                link = await self._send(host, path, ask, token)
                lines = [line async for line in self._lines(link[0])]
            self.idle[host].append(link)
            link = None
            return self._parse(lines[0], path)
        except (OSError, EOFError, IndexError) as error:
            raise Failed(f"link: {type(error).__name__}") from None
        finally:
            if link:
                link[1].close()

    async def stream(self, host, path, ask, token):
        link = None
        try:
            link = await self._send(host, path, ask, token)
            async for line in self._lines(link[0]):
                yield self._parse(line, path)
        except (OSError, EOFError) as error:
            raise Failed(f"link: {type(error).__name__}") from None
        finally:
            if link:
                link[1].close()


class Grpc:
    OPTIONS = [("grpc.enable_retries", 0), ("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", -1),
               ("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 200)]

    def __init__(self, certificates=None):
        import grpc  # only after the fork
        self.aio, self.channels = grpc.aio, {}
        self.tls = certificates and grpc.ssl_channel_credentials(
            *[(certificates / name).read_bytes() for name in ("ca.pem", "client.key", "client.pem")])

    def _method(self, host, path, shape):
        if host not in self.channels:
            self.channels[host] = (self.aio.secure_channel(f"{host}:{TLS_PORT}", self.tls, self.OPTIONS) if self.tls
                                   else self.aio.insecure_channel(f"{host}:{PORT}", self.OPTIONS))
        return getattr(self.channels[host], shape)("/" + CALLS[path][0])

    @staticmethod
    def _failure(error):
        text = error.details() or ""
        return Failed(text if text.startswith(("etcdserver:", "caulk:", "mutex:")) else f"link: {error.code().name}")

    async def call(self, host, path, ask, token, timeout):
        try:
            answer = await self._method(host, path, "unary_unary")(
                encode(ask, CALLS[path][1]), timeout=timeout, metadata=[("token", token)] if token else None)
        except self.aio.AioRpcError as error:
            raise self._failure(error) from None
        return decode(answer, CALLS[path][2])

    async def stream(self, host, path, ask, token):
        call = self._method(host, path, "unary_stream")(
            encode(ask, CALLS[path][1]), metadata=[("token", token)] if token else None)
        try:
            async for answer in call:
                yield decode(answer, CALLS[path][2])
        except self.aio.AioRpcError as error:
            raise self._failure(error) from None
        finally:
            call.cancel()
