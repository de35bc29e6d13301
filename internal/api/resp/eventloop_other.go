//go:build !linux

package resp

import "errors"

const hasEventLoops = false

type eventLoopGroup struct{}

func (*eventLoopGroup) serveConnection(*connection) error { return errors.ErrUnsupported }
