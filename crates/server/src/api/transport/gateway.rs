//! etcd's JSON gateway: `POST /v3/...`, translated to and from protobuf by the calls' descriptors.
//!
//! Its dialect is protobuf's own JSON with the fields' original names. A stream is one object a line and a chunk,
//! each wrapped in `result`.

use super::body::{self, respond};
use super::call::{Call, Dialect, Function, Messages, PREFIX_BYTES, offload};
use super::outgoing::Framing;
use super::reader::Reader;
use super::to_json::{self, DESCRIPTORS};
use super::unambiguous::Unambiguous;
use super::{Body, Transports, timeout};
use crate::admission::Claim;
use crate::api::services::{Answer, Piece, errors};
use bytes::Bytes;
use caulk_node::kv::{self, Command};
use futures_util::{StreamExt, stream};
use http::{HeaderName, HeaderValue, Method, Request, Response, StatusCode, Version};
use http_body::Frame;
use prost::Message;
use prost_reflect::{DynamicMessage, Kind, MessageDescriptor, MethodDescriptor};
use serde::de::Deserialize;
use serde_json::{Value, json};
use tonic::{Code, Status};

static HAS_LEADER: HeaderName = HeaderName::from_static("grpc-metadata-hasleader");
const PREFIXES: [&str; 2] = ["/v3/", "/v3beta/"];
/// A stream's objects are translated on the node's thread, so each must be short, and a run must not take many.
const MAX_STREAMED_OBJECT_BYTES: usize = 64 << 10;
const TRANSLATED_AT_A_TIME: usize = 64 << 10;
const MAX_ERROR_CHARACTERS: usize = 500;
/// A float is sure to keep 15 digits.
const MAY_BE_ROUNDED: f64 = 1e15;
/// How many bytes of protobuf a byte that is translated counts for, in deciding what is done [`offload`].
const JSON_COST: usize = 16;
/// Larger JSON keeps its spare capacity, which it has never touched.
const MOST_SHRUNK_BYTES: usize = 64 << 20;

/// A step of a transaction is two objects, with 16 fields at most. A request may have a few steps' worth more.
const OBJECTS_PER_STEP: usize = 2;
const VALUES_PER_STEP: usize = 16;
const SPARE_STEPS: usize = 64;

pub fn is_gateway<B>(request: &Request<B>) -> bool {
    PREFIXES.iter().any(|prefix| request.uri().path().starts_with(prefix))
}

pub async fn serve<B>(transports: &Transports, request: Request<B>) -> Response<Body>
where
    B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
{
    answer(transports, request).await.unwrap_or_else(|error| {
        // etcd 3.5 gave the text as `error` too, and clients still look there.
        let text = text_of(&error);
        body::json(http_status(&error), &json!({"error": text, "code": error.code() as i32, "message": text}))
    })
}

async fn answer<B>(transports: &Transports, request: Request<B>) -> Answer<Response<Body>>
where
    B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
{
    let call = route(&transports.calls, &request)?;
    let method = descriptor(call);
    let head = transports.head(call, request.headers(), &HAS_LEADER)?;
    let framing = if request.version() == Version::HTTP_11 { Framing::Joined } else { Framing::Pieces };
    // Base64 makes a message a third longer.
    let (reader, limit) = (transports.reader(call, request.into_body()), 2 * transports.max_message_bytes());
    let input =
        Input { kind: method.input(), max_steps: Command::max_txn_steps(transports.settings.max_txn_ops) };
    let (function, requests) = match &call.function {
        Function::Unary(function) => {
            let request = || only_object(reader, input, limit);
            let response = transports.unary(call, function, Dialect::Json, head, request).await?;
            // It keeps its room until the JSON is charged, or a read that waits would take that.
            let json = translate(method.output(), response.clone(), Piece::Whole, ["", ""]).await?;
            return Ok(respond(StatusCode::OK, "application/json", json.into()));
        }
        Function::Stream(function) => {
            let (request, _) = only_object(reader, input, MAX_STREAMED_OBJECT_BYTES).await?;
            (function, stream::iter([Ok(request)]).boxed())
        }
        Function::Duplex(function) => (function, objects(reader, input)),
    };
    let line = move |bytes, piece| translate(method.output(), bytes, piece, [r#"{"result":"#, "}\n"]);
    streamed(transports.stream(call, function, head, requests, framing, line)).await
}

pub(super) fn route<'a, B>(calls: &'a [Call], request: &Request<B>) -> Answer<&'a Call> {
    let path =
        PREFIXES.iter().find_map(|prefix| request.uri().path().strip_prefix(prefix)).unwrap_or_default();
    match calls.iter().find(|call| call.paths.contains(&path)) {
        Some(call) if request.method() == Method::POST => Ok(call),
        Some(_) => Err(Status::unimplemented("Method Not Allowed")),
        None => Err(Status::not_found("Not Found")),
    }
}

fn descriptor(call: &Call) -> MethodDescriptor {
    let (service, method) = call.service_and_method();
    let service = DESCRIPTORS.get_service_by_name(service).expect("every call's service is in a proto");
    service.methods().find(|each| each.name() == method).expect("every call is in its service")
}

async fn only_object<B>(mut reader: Reader<B>, input: Input, limit: usize) -> Answer<(Bytes, Claim)>
where
    B: http_body::Body<Data = Bytes> + Unpin + 'static,
{
    while reader.fill().await? {
        check_length(&reader.buffer, limit)?;
    }
    let (json, claim) = reader.finish();
    if json.trim_ascii().is_empty() {
        return Ok((Bytes::new(), claim));
    }
    offload(JSON_COST * json.len(), move || Ok((input.translate(&json)?, claim))).await
}

fn objects<B>(reader: Reader<B>, input: Input) -> Messages
where
    B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
{
    stream::try_unfold((reader, input, 0), |(mut reader, input, mut translated_bytes)| async move {
        if translated_bytes >= TRANSLATED_AT_A_TIME {
            tokio::task::yield_now().await;
            translated_bytes = 0;
        }
        let Some(json) = next_object(&mut reader).await? else { return Ok(None) };
        Ok(Some((input.translate(&json)?, (reader, input, translated_bytes + json.len()))))
    })
    .boxed()
}

/// If the body ends inside an object, that is returned as it is, and the parser will say what is wrong.
async fn next_object<B>(reader: &mut Reader<B>) -> Answer<Option<Bytes>>
where
    B: http_body::Body<Data = Bytes> + Unpin + 'static,
{
    // White space between two objects is not the start of one, and must not start its deadline.
    while reader.buffer.trim_ascii_start().is_empty() {
        reader.take(reader.buffer.len());
        if !reader.fill_stream().await? {
            return Ok(None);
        }
    }
    if !reader.buffer.trim_ascii_start().starts_with(b"{") {
        return Err(Status::invalid_argument("expected a JSON object"));
    }
    let mut end = ObjectEnd::default();
    loop {
        if let Some(length) = end.find(&reader.buffer) {
            return Ok(Some(reader.take(length)));
        }
        check_length(&reader.buffer, MAX_STREAMED_OBJECT_BYTES)?;
        if !reader.fill_stream().await? {
            return Ok(Some(reader.take(reader.buffer.len())));
        }
    }
}

/// Looks at each byte once, though an object may arrive a byte at a time.
#[derive(Default)]
struct ObjectEnd {
    scanned: usize,
    depth: usize,
    in_string: bool,
}

impl ObjectEnd {
    /// `json` begins with an object, and with all that it had the last time. Returns the object's length, if it is complete.
    fn find(&mut self, json: &[u8]) -> Option<usize> {
        loop {
            let byte = json.get(self.scanned)?;
            self.scanned += 1;
            match (byte, self.in_string) {
                (b'"', _) => self.in_string = !self.in_string,
                (b'\\', true) => self.scanned += 1,
                (b'{', false) => self.depth += 1,
                (b'}', false) if self.depth == 1 => return Some(self.scanned),
                (b'}', false) => self.depth -= 1,
                _ => {}
            }
        }
    }
}

/// Waits for the first response, so that a call that fails at once gets an HTTP status that says so.
async fn streamed(mut lines: Messages) -> Answer<Response<Body>> {
    let first = lines.next().await.transpose()?;
    let lines = stream::iter(first.map(Ok)).chain(lines).map(|line| {
        Frame::data(line.unwrap_or_else(|error| {
            let (code, http) = (error.code() as i32, http_status(&error).as_u16());
            let error =
                json!({"code": code, "grpc_code": code, "http_code": http, "message": text_of(&error)});
            format!("{}\n", json!({"error": error})).into()
        }))
    });
    let body = Body::Streamed(lines.boxed());
    let mut response = respond(StatusCode::OK, "application/json", body);
    // Or nginx would keep the events until it had a buffer full.
    response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    Ok(response)
}

/// What a call takes.
struct Input {
    kind: MessageDescriptor,
    /// Those of the largest transaction. No other request has nearly as many parts.
    max_steps: usize,
}

impl Input {
    /// An empty object is three bytes of JSON, and a kilobyte once decoded. So the parts are counted first.
    fn translate(&self, json: &[u8]) -> Answer<Bytes> {
        let ((objects, values), steps) = (count_parts(json), self.max_steps.saturating_add(SPARE_STEPS));
        if objects / OBJECTS_PER_STEP > steps || values / VALUES_PER_STEP > steps {
            return Err(match self.kind.name() {
                "TxnRequest" => errors::status(kv::Error::TooManyOps.into()),
                _ => errors::etcd(Code::InvalidArgument, "request is too large"),
            });
        }
        // Unknown fields are ignored, as in etcd. The decoder's own option for that also ignores an enum's unknown name, which
        // would turn a misspelt guard into another.
        let Unambiguous(mut value) =
            Unambiguous::deserialize(&mut serde_json::Deserializer::from_slice(json)).map_err(malformed)?;
        prepare(&mut value, &self.kind)?;
        Ok(DynamicMessage::deserialize(self.kind.clone(), value).map_err(malformed)?.encode_to_vec().into())
    }
}

/// Drops unknown fields, and line breaks in base64, which Go's decoder skips. Refuses what our decoder would guess at. The parser has
/// bounded the nesting, and with it this recursion.
fn prepare(value: &mut Value, kind: &MessageDescriptor) -> Answer<()> {
    let fields = match value {
        Value::Array(items) => return items.iter_mut().try_for_each(|item| prepare(item, kind)),
        Value::Object(fields) => fields,
        _ => return Ok(()),
    };
    for (name, mut value) in std::mem::take(fields) {
        let Some(field) = kind.get_field_by_json_name(&name).or_else(|| kind.get_field_by_name(&name)) else {
            continue;
        };
        let refusal =
            |why| Err(Status::invalid_argument(format!("caulk: the field {:?} {why}", field.name())));
        match (field.kind(), &mut value) {
            (_, Value::Null) => continue,
            (Kind::Message(inner), value) => prepare(value, &inner)?,
            (Kind::Bytes, Value::String(text)) => text.retain(|each| !matches!(each, '\r' | '\n')),
            (_, number)
                if number.is_f64() && number.as_f64().is_some_and(|it| it.abs() >= MAY_BE_ROUNDED) =>
            {
                return refusal("may have been rounded; write it with no point or exponent");
            }
            _ => {}
        }
        if fields.insert(field.name().into(), value).is_some_and(|other| other != fields[field.name()]) {
            return refusal("is given in both spellings, with different values");
        }
    }
    Ok(())
}

/// The objects, and no fewer than the values inside objects and arrays. What is malformed is left to the parser.
fn count_parts(json: &[u8]) -> (usize, usize) {
    let (mut objects, mut values, mut in_string, mut bytes) = (0, 0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match (byte, in_string) {
            (b'"', _) => in_string = !in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'{', false) => (objects, values) = (objects + 1, values + 1),
            (b'[' | b',', false) => values += 1,
            _ => {}
        }
    }
    (objects, values)
}

/// `before` and `after` go round the whole message.
async fn translate(
    kind: MessageDescriptor,
    bytes: Bytes,
    piece: Piece,
    [before, after]: [&'static str; 2],
) -> Answer<Bytes> {
    let work = move |bytes: Bytes| {
        let is_first = matches!(piece, Piece::Whole | Piece::First(_));
        let (before, message) = if is_first { (before, &bytes[PREFIX_BYTES..]) } else { ("", &bytes[..]) };
        let mut json = Vec::with_capacity(to_json::room_for(&kind, message));
        json.extend(before.as_bytes());
        to_json::write_piece(&kind, message, piece, &mut json)
            .map_err(|error| Status::internal(error.to_string()))?;
        if piece.ends_message() {
            json.extend(after.as_bytes());
        }
        // That would be a third copy of a huge one, for which nothing has been claimed.
        if json.len() <= MOST_SHRUNK_BYTES {
            json.shrink_to_fit();
        }
        Ok(json.into())
    };
    offload(JSON_COST * bytes.len(), move || work(bytes)).await
}

fn check_length(buffer: &[u8], limit: usize) -> Answer<()> {
    if buffer.len() > limit {
        Err(errors::etcd(Code::InvalidArgument, "request is too large"))
    } else {
        Ok(())
    }
}

fn malformed(error: serde_json::Error) -> Status {
    Status::invalid_argument(format!("{:.MAX_ERROR_CHARACTERS$}", error.to_string()))
}

/// An error cannot be refused or made to wait, as an answer can. So it must not quote all of a request.
fn text_of(error: &Status) -> String {
    format!("{:.MAX_ERROR_CHARACTERS$}", error.message())
}

fn http_status(error: &Status) -> StatusCode {
    match error.code() {
        Code::InvalidArgument | Code::OutOfRange | Code::FailedPrecondition => StatusCode::BAD_REQUEST,
        Code::Unauthenticated => StatusCode::UNAUTHORIZED,
        Code::PermissionDenied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::DeadlineExceeded if error.message() == timeout::EXCEEDED => StatusCode::GATEWAY_TIMEOUT,
        Code::Cancelled | Code::DeadlineExceeded => StatusCode::REQUEST_TIMEOUT,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn input(name: &str) -> Input {
        Input { kind: DESCRIPTORS.get_message_by_name(name).unwrap(), max_steps: 4096 }
    }

    #[test]
    fn a_request_of_too_many_parts_is_refused_before_it_is_decoded() {
        let list = |name, item, count| format!(r#"{{"{name}":[{}]}}"#, vec![item; count].join(","));
        let verdict =
            |name, json: String| input(name).translate(json.as_bytes()).map_err(|it| it.message().to_owned());
        let refusal = verdict("etcdserverpb.TxnRequest", list("success", "{}", 10_000)).unwrap_err();
        assert_eq!(refusal, "etcdserver: too many operations in txn request");
        assert!(verdict("etcdserverpb.MemberAddRequest", list("peerURLs", r#""\"""#, 100_000)).is_err());

        let range = r#"{"request_range":{"key":"YQ==","range_end":"","limit":1,"revision":1,"sort_order":0,
            "sort_target":0,"serializable":true,"keys_only":true,"count_only":true,"min_mod_revision":1,
            "max_mod_revision":1,"min_create_revision":1,"max_create_revision":1}}"#;
        assert!(verdict("etcdserverpb.TxnRequest", list("success", range, 4096)).is_ok());
        let name = format!(r#"{{"name":"\"{}"}}"#, "{,".repeat(100_000));
        assert!(verdict("etcdserverpb.AuthenticateRequest", name).is_ok());
    }

    #[test]
    fn an_unknown_field_is_ignored_and_an_unknown_name_in_an_enum_is_refused() {
        let txn = |compare: &str| {
            let json = format!(r#"{{"success":[{{"requestTxn":{{"compare":[{{{compare}}}]}}}}]}}"#);
            input("etcdserverpb.TxnRequest").translate(json.as_bytes()).ok()
        };
        let known = r#""result":"GREATER","target":"MOD","mod_revision":9007199254740993,"key":"YQ==""#;
        assert!(txn(known).is_some());
        assert_eq!(txn(&format!(r#"{known},"new":{{"result":"new"}}"#)), txn(known));
        for wrong in [r#""result":"NOT_EQUALS""#, r#""target":"mod""#, r#""new":1,"target":"mod""#] {
            assert_eq!(txn(wrong), None, "{wrong}");
        }
        let filtered = br#"{"create_request":{"filters":["NOPUTS"]}}"#;
        assert!(input("etcdserverpb.WatchRequest").translate(filtered).is_err());
    }

    #[test]
    fn a_number_is_never_rounded() {
        let put = |lease: &str| {
            input("etcdserverpb.PutRequest").translate(format!(r#"{{"lease":{lease}}}"#).as_bytes()).ok()
        };
        assert_eq!(put("6.0e1"), Some(put("60").unwrap()));
        assert_eq!(put("9007199254740993"), Some(put(r#""9007199254740993""#).unwrap()));
        for inexact in ["9.007199254740993e15", "-9007199254740993.0", r#""9.007199254740993e15""#] {
            assert_eq!(put(inexact), None, "{inexact}");
        }
    }

    #[test]
    fn a_field_in_both_spellings_must_have_one_value() {
        let txn = |ends: &str| {
            let json = format!(r#"{{"success":[{{"request_delete_range":{{"key":"YQ==",{ends}}}}}]}}"#);
            input("etcdserverpb.TxnRequest").translate(json.as_bytes()).ok()
        };
        let plain = Some(txn(r#""range_end":"Yg==""#).unwrap());
        assert_eq!(txn(r#""rangeEnd":"Yg==","range_end":"Yg==""#), plain);
        assert_eq!(txn(r#""rangeEnd":"Yg==","range_end":null"#), plain);
        assert_eq!(txn(r#""rangeEnd":"Yg==","range_end":"AA==""#), None);
        // W2616: nor may one spelling have two.
        assert_eq!(txn(r#""range_end":"Yg==","range_end":"Yg==""#), plain);
        assert_eq!(txn(r#""range_end":"AA==","range_end":"Yg==""#), None);
    }

    #[test]
    fn line_breaks_are_skipped_in_base64_and_kept_in_text() {
        let txn = |value: &str| {
            let json = format!(r#"{{"success":[{{"request_put":{{"key":"YQ==","value":"{value}"}}}}]}}"#);
            input("etcdserverpb.TxnRequest").translate(json.as_bytes()).ok()
        };
        assert_eq!(txn(r"YWJj\r\nZA==\n"), Some(txn("YWJjZA==").unwrap()));
        assert_eq!(txn("YWJj ZA=="), None);
        let user = input("etcdserverpb.AuthenticateRequest").translate(br#"{"name":"a\n","new":1}"#);
        assert!(user.unwrap().ends_with(b"a\n"));
    }

    #[test]
    fn every_call_has_the_shape_that_its_proto_gives_it() {
        for call in crate::api::calls::all() {
            let method = descriptor(&call);
            let kind = match (method.is_client_streaming(), method.is_server_streaming()) {
                (false, false) => "unary",
                (false, true) => "server_stream",
                (true, _) => "bidi_stream",
            };
            assert_eq!(call.kind(), kind, "{}", call.name);
        }
    }

    fn watch_requests(frames: impl Iterator<Item = Bytes> + Send + 'static) -> Messages {
        let body = stream::iter(frames.map(|data| Ok::<_, Status>(Frame::data(data))));
        let [account, _] = crate::admission::two_sources();
        let client = super::super::Client::new(([10, 0, 0, 1], 1).into(), None, account);
        let reader =
            Reader::new(http_body_util::StreamBody::new(body), &client, std::time::Duration::from_secs(600));
        let kind = DESCRIPTORS.get_message_by_name("etcdserverpb.WatchRequest").unwrap();
        objects(reader, Input { kind, max_steps: 10_000 })
    }

    #[tokio::test]
    async fn a_streams_objects_are_the_same_however_they_arrive() {
        let json = br#" {"a":"}\"{\\","progress_request":{}}{} {"b":[{}]} {"c":"#;
        for length in [1, 2, 3, json.len()] {
            let requests = watch_requests(json.chunks(length).map(Bytes::from_static));
            let lengths: Vec<_> = requests.map(|request| request.map(|it| it.len()).ok()).collect().await;
            assert_eq!(lengths, [Some(2), Some(0), Some(0), None]);
        }
        assert!(watch_requests([Bytes::from("}")].into_iter()).next().await.unwrap().is_err());
    }

    /// To parse it again after each byte takes some seconds.
    #[tokio::test]
    async fn an_object_that_arrives_a_byte_at_a_time_is_not_parsed_again_and_again() {
        let cpu = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).tv_sec;
        let json = format!(r#"{{"a":[{}0]}}"#, "0,".repeat(32_000));
        let frames = json.repeat(3).into_bytes().into_iter().map(|byte| Bytes::from(vec![byte]));
        let began = cpu();
        assert_eq!(
            watch_requests(frames).filter(|request| std::future::ready(request.is_ok())).count().await,
            3
        );
        assert!(cpu() - began < 3);
    }

    #[tokio::test]
    async fn only_so_much_of_a_stream_is_translated_in_one_run() {
        let object = Bytes::from(format!(r#"{{"a":"{}"}}"#, "x".repeat(16 << 10)));
        let mut requests = watch_requests(std::iter::repeat_n(object, 60));
        assert_eq!(std::iter::from_fn(|| futures_util::FutureExt::now_or_never(requests.next())?).count(), 4);
    }
}
