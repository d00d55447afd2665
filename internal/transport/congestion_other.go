//go:build !linux

package transport

import "net"

// selectCongestionControl keeps the system's default, because only Linux offers BBR per socket.
func selectCongestionControl(net.Conn) {}
