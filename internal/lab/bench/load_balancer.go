package bench

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

// startLoadBalancer runs haproxy on loopback, with the variables of packaging/haproxy/haproxy.cfg.
func (r *run) startLoadBalancer(ctx context.Context, primaryURL, secondaryURL string) (url string, stop func(), err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return "", nil, err
	}
	defer socket.Close()
	directory, err := os.MkdirTemp("", "lindqvist-haproxy-")
	if err != nil {
		return "", nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	command := exec.CommandContext(ctx, "haproxy", "-db", "-f", r.options.LoadBalancerFile)
	stop = func() {
		cancel()
		_ = command.Wait() // It reports the signal that cancel sent.
		_ = os.RemoveAll(directory)
	}
	_, primaryAddress, _ := strings.Cut(primaryURL, "://")
	_, secondaryAddress, _ := strings.Cut(secondaryURL, "://")
	command.Env = append(os.Environ(), "LINDQVIST_LISTEN=fd@3", "LINDQVIST_PRIMARY="+primaryAddress, "LINDQVIST_SECONDARY="+secondaryAddress)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, r.progress
	if len(r.Spec.Hosts) > 0 {
		certificatePath := filepath.Join(directory, "api.crt")
		command.Env = append(command.Env, "LINDQVIST_CA_FILE="+certificatePath,
			"LINDQVIST_PRIMARY_NAME="+labnet.CertificateCommonName, "LINDQVIST_SECONDARY_NAME="+labnet.CertificateCommonName)
		err = labnet.WriteCertificate(&r.Spec, certificatePath, filepath.Join(directory, "api.key"))
	}
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		stop()
	}
	return "http://" + listener.Addr().String(), stop, err
}
