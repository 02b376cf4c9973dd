import base64
import hmac
import json
import re
import time
import tomllib
from http.client import HTTPConnection

from secured_cluster import NODE_NAMES, P256, SecuredClusterTestCase

AUTHORITY_OPTIONS = "-addext basicConstraints=critical,CA:TRUE -addext keyUsage=keyCertSign"


def encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def encode_unsigned_token(algorithm: str, header: dict[str, object] | None = None, **changes: object) -> str:
    claims = {
        "iss": "provider",
        "aud": ["mail", "venue"],
        "sub": "alice",
        "exp": time.time() + 600,
        **changes,
    }
    header = {"alg": algorithm, **(header or {})}
    parts = (header, {name: value for name, value in claims.items() if value is not None})
    return ".".join(encode_base64(json.dumps(part).encode()) for part in parts)


class ExternalCredentialsTest(SecuredClusterTestCase):
    async def test_an_intermediate_authority_with_every_key_type(self) -> None:
        self.issue_certificate("root.pem", f"-subj /CN=root {AUTHORITY_OPTIONS}", "rsa:2048")
        self.issue_certificate(
            "issuer.pem", f"-subj /CN=issuer -CA root.pem -days 2 {AUTHORITY_OPTIONS}", "rsa:3072"
        )
        (self.credentials / "authority.pem").write_bytes(self.run_openssl("x509 -in issuer.pem"))
        options = "-CA issuer.pem -days 30 -addext extendedKeyUsage=clientAuth"
        self.issue_certificate("operator.pem", f"-subj /CN=operator {options}", "rsa:2048")
        key_types = ("rsa:3072", "ed25519", "ec -pkeyopt ec_paramgen_curve:P-384", P256)
        subjects = ("/O=venue", "/O=venue", "/CN=host.test", "/CN=gateway-2")
        for name, key_type, subject in zip(NODE_NAMES, key_types, subjects):
            node_options = f"-subj {subject} -addext subjectAltName=DNS:{name} {options},serverAuth"
            self.issue_certificate(f"nodes/{name}.pem", node_options, key_type)
        self.issue_certificate("nodes/controller-0.pem", f"-subj /CN=controller-0 {options},serverAuth")
        self.start_cluster()
        alice = await self.log_on("alice")
        for gateway in NODE_NAMES[1:] * 2:
            await self.run_ctl(f"move alice {gateway}")
            await self.check_echo(alice)

        connection = HTTPConnection(
            tomllib.loads(self.cluster_file.read_text())["nodes"][0]["metrics_address"]
        )
        self.addCleanup(connection.close)
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()
        (expiry,) = re.findall(r"^hst_certificate_expiry_timestamp_seconds (\S+)", metrics, re.MULTILINE)
        self.assertAlmostEqual(float(expiry), time.time() + 2 * 86400, delta=3600)

    async def test_an_unusable_certificate_names_the_fix(self) -> None:
        for name, usage, expected_text in (
            ("gateway-0", "serverAuth", "must permit signatures and clientAuth"),
            ("gateway-0", "clientAuth", "must have the extended key usage serverAuth"),
            ("other", "serverAuth,clientAuth", '"gateway-0" as its common name'),
        ):
            options = (
                f"-subj /CN={name} -CA authority.pem -CAkey authority.key -addext extendedKeyUsage={usage}"
            )
            self.issue_certificate("nodes/gateway-0.pem", options)
            self.assertIn(expected_text, self.run_command("node --name gateway-0", expected_status=1))

    def sign_token(self, key_file: str = "provider.key", **changes: object) -> str:
        return self.sign_text(encode_unsigned_token("RS256", None, **changes), key_file)

    def sign_text(self, text: str, key_file: str = "provider.key") -> str:
        return f"{text}.{encode_base64(self.run_openssl(f'dgst -sha256 -sign {key_file}', text.encode()))}"

    def sign_ecdsa_token(self, bit_count: int, padding_size: int = 0, suffix: bytes = b"") -> str:
        text = encode_unsigned_token(f"ES{bit_count}", {"typ": "at+jwt", "kid": "1"}, aud="venue")
        signature = self.run_openssl(f"dgst -sha{bit_count} -sign p{bit_count}.key", text.encode())
        integers = re.findall(
            r":([0-9A-F]{32,})", self.run_openssl("asn1parse -inform DER", signature).decode()
        )
        signature = b"".join(int(integer, 16).to_bytes(bit_count // 8 + padding_size) for integer in integers)
        return f"{text}.{encode_base64(signature + suffix)}"

    def connect_with_token(self, token: str, expected_status: int = 0) -> str:
        (self.credentials / "token").write_text(token)
        return self.run_command("connect --token-file token", "order", expected_status)

    async def test_a_token_key_on_an_unsupported_curve_prevents_the_start(self) -> None:
        key = self.run_openssl("genpkey -algorithm ec -pkeyopt ec_paramgen_curve:secp256k1")
        (self.credentials / "jwt-keys.pem").write_bytes(self.run_openssl("pkey -pubout", key))
        self.add_node_settings('jwt = { issuer = "provider", audience = "venue" }')
        self.assertIn("P-256, P-384", self.run_command("node --name admission-0", expected_status=2))

    async def test_tokens_of_an_identity_provider(self) -> None:
        public_keys = b""
        for name, algorithm in (
            ("other", "rsa"),
            ("p256", P256),
            ("p384", P256.replace("256", "384")),
            ("provider", "rsa"),
        ):
            self.run_openssl(f"genpkey -algorithm {algorithm} -out {name}.key")
            public_keys += b"" if name == "other" else self.run_openssl(f"pkey -pubout -in {name}.key")
        (self.credentials / "jwt-keys.pem").write_bytes(public_keys.replace(b"\n", b"\r\n"))
        own_token = self.run_command("token --account alice")
        (self.credentials / "token-keys").unlink()
        self.add_node_settings('jwt = { issuer = "provider", audience = "venue" }')
        self.start_cluster()
        self.assertEqual(self.connect_with_token(self.sign_token(groups=["trading"] * 200)), "order")
        for bit_count in (256, 384):
            self.assertEqual(self.connect_with_token(self.sign_ecdsa_token(bit_count)), "order")

        text = encode_unsigned_token("HS256")
        for token, expected_text in (
            (own_token, "not a signed JSON Web Token"),
            (encode_unsigned_token("none") + ".", "not a signed JSON Web Token"),
            (self.sign_token() + "\u00e9", "not a signed JSON Web Token"),
            (
                f"{text}.{encode_base64(hmac.digest(public_keys, text.encode(), 'sha256'))}",
                "no valid signature",
            ),
            (
                self.sign_text(encode_unsigned_token("RS256", {"crit": ["policy"], "policy": 1})),
                "unsupported extension",
            ),
            (self.sign_text(encode_unsigned_token("RS256", {"crit": "policy"})), "unsupported extension"),
            (self.sign_text(encode_unsigned_token("ES256")), "no valid signature"),
            (self.sign_text(encode_unsigned_token("RS256", {"alg": 7})), "not a signed JSON Web Token"),
            (self.sign_token() + ".e30", "not a signed JSON Web Token"),
            ("..a", "not a signed JSON Web Token"),
            ("W10.e30.e30", "not a signed JSON Web Token"),
            (self.sign_ecdsa_token(256, padding_size=1), "no valid signature"),
            (self.sign_ecdsa_token(384, suffix=b"\0"), "no valid signature"),
            (self.sign_token("other.key"), "no valid signature"),
            (self.sign_token(exp=time.time() - 1), "has expired"),
            (self.sign_token(exp=None), "'exp' not found"),
            (self.sign_token(nbf=time.time() + 3600), "not valid yet"),
            (self.sign_token(iss="other"), "another issuer"),
            (self.sign_token(aud="mail"), "another audience"),
            (self.sign_token(sub=7), "invalid claims"),
        ):
            self.assertIn(expected_text, self.connect_with_token(token, expected_status=1))
