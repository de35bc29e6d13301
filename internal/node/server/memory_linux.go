package server

import (
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// readAnonymousSize returns the resident bytes of the process that no file backs, or 0; see proc_pid_statm(5).
func readAnonymousSize() int64 {
	var totalPages, residentPages, sharedPages int64
	content, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(content), &totalPages, &residentPages, &sharedPages)
	return (residentPages - sharedPages) * int64(os.Getpagesize())
}

// listClientSockets asks the kernel for the connections that were accepted at addresses. No list in the process has
// them all: each protocol owns its connections, and event loops and handovers replace their descriptors.
func listClientSockets(addresses []net.Addr) (sockets []clientSocket) {
	directory, err := os.Open("/proc/self/fd")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	for _, name := range names {
		descriptor, err := strconv.Atoi(name)
		if err != nil || !isClientSocket(descriptor, addresses) {
			continue
		}
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		switch {
		case err != nil: // A Unix socket has no statistics, and only trusted clients.
			sockets = append(sockets, clientSocket{descriptor: descriptor, sentCount: math.MaxUint32})
		case info.State == unix.BPF_TCP_ESTABLISHED || info.State == unix.BPF_TCP_CLOSE_WAIT:
			sockets = append(sockets, clientSocket{
				descriptor: descriptor, sentCount: info.Data_segs_out,
				isStalled: info.Notsent_bytes > 0 && info.Unacked == 0,
			})
		}
	}
	return sockets
}

func isClientSocket(descriptor int, addresses []net.Addr) bool {
	local, err := unix.Getsockname(descriptor)
	if err != nil || !slices.ContainsFunc(addresses, func(address net.Addr) bool { return isBoundTo(local, address) }) {
		return false
	}
	socketType, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TYPE)
	isListening, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	return err == nil && isListening == 0 && socketType == unix.SOCK_STREAM
}

func isBoundTo(local unix.Sockaddr, address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	switch local := local.(type) {
	case *unix.SockaddrInet4:
		return isTCP && local.Port == tcpAddress.Port
	case *unix.SockaddrInet6:
		return isTCP && local.Port == tcpAddress.Port
	case *unix.SockaddrUnix:
		return !isTCP && local.Name == address.String()
	default:
		return false
	}
}

// shutDownClientSocket makes every read and write of the connection fail, and leaves closing it to its owner.
// The owner may have done so, and descriptor may now be anything else. A duplicate cannot change between the check
// and the shutdown.
func shutDownClientSocket(descriptor int, addresses []net.Addr) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(duplicate)
	if isClientSocket(duplicate, addresses) {
		// Without lingering, the kernel drops what the client has not read. Both calls fail only if it has left.
		_ = unix.SetsockoptLinger(duplicate, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		_ = unix.Shutdown(duplicate, unix.SHUT_RDWR)
	}
}
