package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
)

const (
	minStallTimeout = time.Second
	// minEffectiveStallTimeout exceeds the time between the checkpoints of a healthy, idle network.
	minEffectiveStallTimeout = 2 * protocol.IdleInterval
)

// Load reads the configuration at path and the files that it names. The node logs to logOutput.
func Load(path string, logOutput io.Writer) (node.Config, error) {
	file, err := ReadFile(path)
	if err != nil {
		return node.Config{}, err
	}
	config, err := file.Resolve(filepath.Dir(path), logOutput)
	if err != nil {
		return node.Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// ResolvePath interprets a path of a configuration file that is in directory.
func ResolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

// Resolve validates f, as a file in directory, and reads the files that it names. The error has
// one line for each invalid key.
func (f *File) Resolve(directory string, logOutput io.Writer) (node.Config, error) {
	r := &resolver{directory: directory}
	config := node.Config{
		Member:            f.Member,
		Genesis:           readFileAtKey(r, "genesis_file", f.GenesisFile, ReadGenesis),
		BalancesFile:      r.resolveRequiredPath("balances_file", f.BalancesFile),
		DataDirectory:     r.resolveRequiredPath("data_directory", f.DataDirectory),
		Keys:              r.readKeys(f),
		PeerListenAddress: f.Peer.ListenAddress,
		UsesDatagrams:     f.Peer.UsesDatagrams,
		APIListenAddress:  f.API.ListenAddress,
		APIToken:          readFileAtKey(r, "api.token_file", f.API.TokenFile, ReadToken),
		TokensDirectory:   r.resolveRequiredPath("api.tokens_directory", f.API.TokensDirectory),
		Logger:            r.buildLogger(f, logOutput),
	}
	config.APICertificate = r.readCertificate(f, config.Logger)
	r.checkSecretsOutsideData(f)
	config.ProvenEpochs = r.readProvenEpochs(f, config.Genesis)
	r.recordError("member", protocol.ValidateName(f.Member))
	r.recordError("peer.listen_address", ValidateAddress(f.Peer.ListenAddress))
	r.resolveConsensus(f, &config)
	config.History, config.KeepsOnlyArchiveShare = r.resolveHistory(f, config.Genesis), r.resolveArchive(f)
	// The file's modification time would not do, because a copy or a new mount renews it.
	if config.History.EpochsFileTime = f.EpochsFileTime; f.EpochsFile == "" && !f.EpochsFileTime.IsZero() {
		r.recordError("epochs_file_time", errors.New("epochs_file is required"))
	}
	return config, errors.Join(r.errors...)
}

// ReadGenesis reads and validates a genesis file.
func ReadGenesis(path string) (*protocol.Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := protocol.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// resolver collects the errors of one file, so that the operator sees all of them at once.
type resolver struct {
	directory string
	errors    []error
}

func (r *resolver) recordError(key string, err error) {
	if err != nil {
		r.errors = append(r.errors, fmt.Errorf("%s: %w", key, err))
	}
}

func (r *resolver) resolveRequiredPath(key, path string) string {
	if path == "" {
		r.recordError(key, errors.New("a path is required"))
		return ""
	}
	return ResolvePath(r.directory, path)
}

func readFileAtKey[T any](r *resolver, key, path string, read func(string) (T, error)) (value T) {
	if path = r.resolveRequiredPath(key, path); path != "" {
		var err error
		value, err = read(path)
		r.recordError(key, err)
	}
	return value
}

func (r *resolver) readKeys(f *File) node.Keys {
	keys := node.Keys{
		Identity:  readFileAtKey(r, "keys.identity_file", f.Keys.IdentityFile, ReadSigningKey),
		Consensus: readFileAtKey(r, "keys.consensus_file", f.Keys.ConsensusFile, ReadSigningKey),
	}
	if f.Keys.PaymentFile != "" {
		keys.Payment = readFileAtKey(r, "keys.payment_file", f.Keys.PaymentFile, func(path string) (*[32]byte, error) { return addPaymentKey(&keys, path) })
	}
	if len(f.Keys.MemoFiles) == 0 {
		r.recordError("keys.memo_files", errors.New("at least one path is required"))
	}
	for _, path := range f.Keys.MemoFiles {
		keys.Memo = append(keys.Memo, readFileAtKey(r, "keys.memo_files", path, ReadMemoKey))
	}
	r.addRotatedKeys(f, &keys)
	if f.Keys.PaymentFile == "" { // The node then uses no rotated payment key either.
		keys.ExternalPayment = nil
	}
	return keys
}

func (r *resolver) readCertificate(f *File, logger *slog.Logger) *httpserver.Certificate {
	if err := ValidateAddress(f.API.ListenAddress); err != nil {
		r.recordError("api.listen_address", err)
		return nil
	}
	if f.API.TLSCertificateFile == "" && f.API.TLSKeyFile == "" {
		if host, _, _ := net.SplitHostPort(f.API.ListenAddress); !IsLoopbackHost(host) {
			r.recordError("api.listen_address", fmt.Errorf(
				"%q is not a loopback address, so api.tls_certificate_file and api.tls_key_file are required", f.API.ListenAddress))
		}
		return nil
	}
	certificate, err := httpserver.NewCertificate(func() (tls.Certificate, error) { return f.readKeyPair(r.directory) }, logger)
	r.errors = append(r.errors, err)
	return certificate
}

func (f *File) readKeyPair(directory string) (certificate tls.Certificate, err error) {
	r := &resolver{directory: directory}
	certificatePEM := readFileAtKey(r, "api.tls_certificate_file", f.API.TLSCertificateFile, os.ReadFile)
	keyPEM := readFileAtKey(r, "api.tls_key_file", f.API.TLSKeyFile, readPrivateFile)
	if len(r.errors) == 0 {
		certificate, err = tls.X509KeyPair(certificatePEM, keyPEM)
		r.recordError("api.tls_certificate_file and api.tls_key_file", err)
	}
	return certificate, errors.Join(r.errors...)
}

func (r *resolver) resolveConsensus(f *File, config *node.Config) {
	stallTimeout, err := time.ParseDuration(f.Consensus.StallTimeout)
	if err != nil || stallTimeout < minStallTimeout {
		r.recordError("consensus.stall_timeout", fmt.Errorf("%q is not a duration of at least %s, such as \"30s\"", f.Consensus.StallTimeout, minStallTimeout))
	}
	config.MaxIDFilterSizeBytes = r.resolveIDFilterLimit(f)
	config.StallTimeout = max(stallTimeout, minEffectiveStallTimeout)
	config.VoteDissemination, err = voterelay.ParseMode(f.Consensus.VoteDissemination)
	r.recordError("consensus.vote_dissemination", err)
}

func (r *resolver) buildLogger(f *File, output io.Writer) *slog.Logger {
	var level slog.Level
	if level.UnmarshalText([]byte(f.Log.Level)) != nil {
		r.recordError("log.level", fmt.Errorf(`%q is not "debug", "info", "warn" or "error"`, f.Log.Level))
	}
	options := &slog.HandlerOptions{Level: level}
	switch f.Log.Format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options))
	case "json":
		return slog.New(slog.NewJSONHandler(output, options))
	}
	r.recordError("log.format", fmt.Errorf(`%q is not "text" or "json"`, f.Log.Format))
	return nil
}

// ValidateAddress checks that address is an optional host, a colon and a port number.
func ValidateAddress(address string) error {
	_, portText, _ := net.SplitHostPort(address)
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return fmt.Errorf("%q is not HOST:PORT with a port from 1 to 65535", address)
	}
	return nil
}

// IsLoopbackHost reports whether only this machine can reach host.
func IsLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
