// Package runtimeapi changes a map of a running HAProxy through its runtime API, which section 9.3 of HAProxy's
// management guide describes. It needs HAProxy 2.4 or later.
//
// Only two changes are atomic for HAProxy's other threads: a command on one entry, and the commit of a whole
// prepared version. A payload of several entries becomes visible one entry at a time.
package runtimeapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// commandTimeout bounds one command. The slowest is the commit of a version, which frees the previous one.
	commandTimeout = 30 * time.Second
	// maxAnswerSize bounds the memory that a program other than HAProxy can take by never sending a prompt.
	maxAnswerSize = 16 << 20
	// minReadSize holds the answer to `show info`.
	minReadSize = 2 << 10
	// prompt ends each answer. No line of the answers that this package asks for starts with stored text.
	prompt = "\n> "
	// payloadPrompt answers each line of a payload.
	payloadPrompt = "+ "
)

// ErrRefused reports that HAProxy has answered a command with an error.
var ErrRefused = errors.New("HAProxy refuses the command")

var (
	processPattern = regexp.MustCompile(`(?m)^Pid: (\d+)$`)
	// argumentEscaper keeps text one argument. A semicolon would start another command, and "<<" a payload.
	argumentEscaper = strings.NewReplacer(`\`, `\\`, " ", `\ `, ";", `\;`, "<", `\<`)
)

// Session is one connection, and so reaches one process. After a reload it stays with the old process, and keeps
// that from exiting, so a caller opens a Session for each update. It is not safe for concurrent use.
type Session struct {
	connection net.Conn
	stopCancel func() bool
	buffer     []byte
	processID  string
}

// Open connects to a `stats socket`. address is a path, or HOST:PORT. The Session fails once ctx has ended.
func Open(ctx context.Context, address string) (*Session, error) {
	network := "unix"
	if _, _, err := net.SplitHostPort(address); err == nil && !strings.Contains(address, "/") {
		network = "tcp"
	}
	connection, err := (&net.Dialer{Timeout: commandTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	s := &Session{connection: connection, stopCancel: context.AfterFunc(ctx, func() { connection.Close() })}
	if err := s.identifyProcess(); err != nil {
		s.Close()
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	return s, nil
}

func (s *Session) identifyProcess() error {
	if _, err := s.sendCommand("prompt"); err != nil {
		return err
	}
	answer, err := s.sendCommand("show info")
	if err != nil {
		return err
	}
	match := processPattern.FindStringSubmatch(answer)
	if match == nil {
		return fmt.Errorf("`show info` answers %.100q, expected a Pid; use a `stats socket`, not the master socket",
			answer)
	}
	s.processID = match[1]
	return nil
}

// Close ends the connection.
func (s *Session) Close() {
	s.stopCancel()
	s.connection.Close()
}

// sendCommand returns HAProxy's answer, without prompts and surrounding newlines.
func (s *Session) sendCommand(command string) (string, error) {
	_ = s.connection.SetDeadline(time.Now().Add(commandTimeout)) // The write fails too.
	if _, err := s.connection.Write([]byte(command + "\n")); err != nil {
		return "", err
	}
	answer := s.buffer[:0]
	for !bytes.HasSuffix(answer, []byte(prompt)) {
		if len(answer) > maxAnswerSize {
			return "", fmt.Errorf("the answer has over %d bytes without HAProxy's prompt", maxAnswerSize)
		}
		answer = slices.Grow(answer, minReadSize)
		size, err := s.connection.Read(answer[len(answer):cap(answer)])
		if err != nil {
			return "", fmt.Errorf("read HAProxy's answer: %w", err)
		}
		answer = answer[:len(answer)+size]
	}
	s.buffer = answer
	return string(bytes.Trim(bytes.TrimLeft(answer[:len(answer)-len(prompt)], payloadPrompt), "\n")), nil
}

// scanLines calls visit with each line of an answer of any size, which an empty line ends. It leaves the prompt unread,
// so no other command may follow. A line is valid only during its call.
func (s *Session) scanLines(command string, visit func(line []byte) error) error {
	_ = s.connection.SetDeadline(time.Now().Add(commandTimeout)) // The write fails too.
	if _, err := s.connection.Write([]byte(command + "\n")); err != nil {
		return err
	}
	lines := bufio.NewScanner(s.connection)
	lines.Buffer(make([]byte, bufio.MaxScanTokenSize), maxAnswerSize)
	for lines.Scan() {
		if len(lines.Bytes()) == 0 {
			return nil
		} else if err := visit(lines.Bytes()); err != nil {
			return err
		}
	}
	return fmt.Errorf("read HAProxy's answer: %w", cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
}

// sendChange sends a command whose only answer is an error.
func (s *Session) sendChange(command string) error {
	answer, err := s.sendCommand(command)
	if err == nil && answer != "" {
		return fmt.Errorf("%w: %.300q", ErrRefused, answer)
	}
	return err
}
