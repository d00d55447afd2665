package labnet

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

const (
	purposeToken config.Purpose = "token"
	purposeTLS   config.Purpose = "tls"
)

func deriveSecret(seed uint64, member int, purpose config.Purpose) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "lindqvist-lab %d %d %s", seed, member, purpose))
}

// GetKeys returns the private keys of a member of the cluster with the given Spec.Seed.
func GetKeys(seed uint64, member int) config.PrivateKeys {
	keys := config.PrivateKeys{}
	for _, purpose := range config.Purposes {
		keys[purpose] = deriveSecret(seed, member, purpose)
	}
	return keys
}

// GetPaymentSeed returns the payment key among GetKeys.
func GetPaymentSeed(seed uint64, member int) [32]byte {
	return deriveSecret(seed, member, config.PurposePayment)
}

func getToken(seed uint64, member int) string {
	secret := deriveSecret(seed, member, purposeToken)
	return hex.EncodeToString(secret[:16])
}

// CertificateCommonName is the subject of the API certificate of every host.
const CertificateCommonName = "lindqvist-lab"

// buildCertificate returns the self-signed API certificate of every host. Ed25519 signatures are
// deterministic, so all machines derive the same bytes.
func buildCertificate(spec *Spec) (*x509.Certificate, error) {
	seed := deriveSecret(spec.Seed, 0, purposeTLS)
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: CertificateCommonName},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range spec.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the certificate for hosts %q: %w", spec.Hosts, err)
	}
	return x509.ParseCertificate(encoded)
}

// WriteCertificate creates the files of the hosts' API certificate and its key.
func WriteCertificate(spec *Spec, certificatePath, keyPath string) error {
	certificate, err := buildCertificate(spec)
	if err != nil {
		return err
	}
	if err := config.WriteKey(keyPath, purposeTLS, deriveSecret(spec.Seed, 0, purposeTLS)); err != nil {
		return err
	}
	return config.CreateFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}), config.PublicMode)
}
