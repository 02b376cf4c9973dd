#include <gmock/gmock.h>

#include "tests/support/etcd_members.h"

namespace hst {
namespace {

using testing::HasSubstr;

constexpr std::chrono::hours kValidity{1};
constexpr const char* kVerificationError = "certificate verify failed";

// Runs an etcd that requires client certificates.
class EtcdTlsTest : public testing::Test {
 protected:
  void SetUp() override {
    etcd.config.authority_file = directory.write_file("authority.pem", authority.certificate_pem);
    etcd.config.certificate_file = etcd.config.key_file = write_identity({PeerRole::kClient, "client"});
    config = etcd.config;
    start_etcd(write_identity({PeerRole::kServer, "127.0.0.1"}));
  }

  void start_etcd(const std::string& server_file) {
    etcd.start_members(
        fmt::format("enable-grpc-gateway: true\nclient-transport-security: {{cert-file: {0}, key-file: {0}, "
                    "client-cert-auth: true, trusted-ca-file: {1}}}",
                    server_file, etcd.config.authority_file.string()));
    etcd.wait_until_ready();
  }

  std::filesystem::path write_identity(const PeerIdentity& identity) const {
    const CertifiedKey key = issue_certificate(authority, identity, kValidity);
    return directory.write_file(identity.name + ".pem", key.certificate_pem + key.private_key_pem);
  }

  // Returns the path of a file with a new key and a certificate that has `extension`, and the issuer's chain.
  std::string issue_with_extension(const std::string& issuer_file, const std::string& name,
                                   const std::string& extension) const {
    const std::string path = directory.write_file(name + ".pem", "");
    ChildProcess openssl{{.arguments = {"openssl", "req", "-x509", "-config", "/dev/null", "-newkey", "ec",
                                        "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", "-",
                                        "-subj", "/CN=" + name, "-addext", extension, "-CA", issuer_file},
                          .output_path = path,
                          .error_path = directory.get_path() / "openssl.log"}};
    EXPECT_EQ(openssl.wait_for_exit(kTestTimeout), 0) << read_file(directory.get_path() / "openssl.log");
    return directory.write_file(name + ".pem", read_file(path) + read_file(issuer_file));
  }

  std::string get_read_error(const std::string& host) {
    const std::string& url = etcd.config.endpoints[0];
    config.endpoints = {"https://" + host + url.substr(url.rfind(':'))};
    return open_etcd_database(config)->read_head().error;
  }

  EtcdMembers etcd{1, "https"};
  const TemporaryDirectory& directory = etcd.directory;
  CertifiedKey authority = create_authority("authority", kValidity);
  std::string authority_key_file =
      directory.write_file("authority-key.pem", authority.private_key_pem + authority.certificate_pem);
  EtcdConfig config;
};

TEST_F(EtcdTlsTest, SendsIntermediateCertificate) {
  const std::string issuer_file =
      issue_with_extension(authority_key_file, "intermediate", "basicConstraints=critical,CA:TRUE");
  config.certificate_file = config.key_file =
      issue_with_extension(issuer_file, "leaf", "extendedKeyUsage=clientAuth");
  EXPECT_EQ(get_read_error("127.0.0.1"), "");
}

TEST_F(EtcdTlsTest, ConnectsToIpv6AddressWithHexadecimalDigits) {
  start_etcd(
      issue_with_extension(authority_key_file, "server", "subjectAltName=IP:127.0.0.1,IP:::ffff:7f00:1"));
  EXPECT_EQ(get_read_error("[::ffff:7f00:1]"), "");
}

TEST_F(EtcdTlsTest, RejectsCertificateForAnotherIpAddress) {
  EXPECT_THAT(get_read_error("[::ffff:7f00:1]"), HasSubstr(kVerificationError));
  start_etcd(issue_with_extension(authority_key_file, "::ffff:7f00:1", "subjectAltName=IP:127.0.0.1"));
  EXPECT_THAT(get_read_error("[::ffff:7f00:1]"), HasSubstr(kVerificationError));
}

TEST_F(EtcdTlsTest, IgnoresCommonNameOfCertificateWithDnsNames) {
  start_etcd(
      issue_with_extension(authority_key_file, "localhost", "subjectAltName=IP:127.0.0.1,DNS:localhost"));
  EXPECT_EQ(get_read_error("localhost"), "");
  start_etcd(
      issue_with_extension(authority_key_file, "localhost", "subjectAltName=IP:127.0.0.1,DNS:other.invalid"));
  EXPECT_THAT(get_read_error("localhost"), HasSubstr(kVerificationError));
}

TEST_F(EtcdTlsTest, RejectsServerOfAnotherAuthority) {
  config.authority_file =
      directory.write_file("other.pem", create_authority("other", kValidity).certificate_pem);
  EXPECT_THAT(get_read_error("127.0.0.1"), HasSubstr(kVerificationError));
}

}  // namespace
}  // namespace hst
