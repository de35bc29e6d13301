//go:build !linux

package udp

func enableBatching(socket *portableSocket) Socket { return socket }
