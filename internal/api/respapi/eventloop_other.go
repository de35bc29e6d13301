//go:build !linux

package respapi

import "errors"

const hasEventLoops = false

type eventLoopGroup struct{}

func (*eventLoopGroup) serveConnection(*connection) error { return errors.ErrUnsupported }
