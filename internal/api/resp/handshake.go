package resp

import (
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/store/codec"
)

const (
	// redisVersion is the version that clients see. It is the first with CLIENT SETINFO.
	redisVersion      = "7.2.0"
	maxClientNameSize = 256
)

func executeAuth(s *session, arguments [][]byte) error {
	s.reply.writeOK()
	return s.authenticateToken(arguments[len(arguments)-1])
}

// authenticateToken keeps the previous caller if it fails, as Redis does.
func (s *session) authenticateToken(secret []byte) error {
	caller, err := s.server.service.Authenticate(s.server.ctx, string(secret))
	if errcode.Of(err) == errcode.Unauthenticated {
		return redisError("WRONGPASS " + err.Error())
	} else if err == nil {
		s.caller, s.reply.mayWrite = caller, s.reply.mayWrite || caller.CheckWriter() == nil
		s.sharedCaller.Store(caller)
		s.readShare = s.server.service.Budget.Reads.GetTokenShare(caller.Name())
	}
	return err
}

func executeHello(s *session, arguments [][]byte) error {
	isRESP3 := s.reply.isRESP3
	if len(arguments) > 0 {
		isRESP3 = string(arguments[0]) == "3"
		if !isRESP3 && string(arguments[0]) != "2" {
			return redisError("NOPROTO unsupported protocol version")
		}
		if err := s.applyHelloOptions(arguments[1:]); err != nil {
			return err
		}
	}
	if s.caller == nil {
		return redisError("NOAUTH send AUTH first, or HELLO <version> AUTH default <token>")
	}
	version := int64(2)
	s.reply.isRESP3 = isRESP3
	if isRESP3 {
		version = 3
	}
	s.reply.writeMap(7)
	for _, text := range [...]string{
		"server", "epilog", "version", redisVersion, "mode", "standalone", "role", "master", "proto",
	} {
		s.reply.writeString(text)
	}
	s.reply.writeInteger(version)
	s.reply.writeString("id")
	s.reply.writeInteger(s.id)
	s.reply.writeString("modules")
	s.reply.writeArray(0)
	return nil
}

func (s *session) applyHelloOptions(options [][]byte) (err error) {
	for len(options) > 0 && err == nil {
		switch keyword := parseKeyword(options[0]); {
		case keyword == "AUTH" && len(options) >= 3:
			err, options = s.authenticateToken(options[2]), options[3:]
		case keyword == "SETNAME" && len(options) >= 2:
			err, options = s.setName(options[1]), options[2:]
		default:
			err = errcode.New(errcode.InvalidRequest, "syntax error at %q, expected AUTH user token or SETNAME name",
				keyword)
		}
	}
	return err
}

func (s *session) setName(name []byte) error {
	if len(name) > maxClientNameSize {
		return errcode.New(errcode.TooLarge, "client name size in bytes is %d, over the limit of %d", len(name),
			maxClientNameSize)
	}
	s.name = string(name)
	return nil
}

func executeQuit(s *session, _ [][]byte) error {
	s.isClosing = true
	s.reply.writeOK()
	return nil
}

// executePing fails whenever /readyz does, so that it serves as a health check.
func executePing(s *session, arguments [][]byte) error {
	if len(arguments) == 1 {
		s.reply.writeBulk(arguments[0])
	} else {
		s.reply.writeLine("+PONG")
	}
	return s.server.service.CheckReady()
}

func executeEcho(s *session, arguments [][]byte) error {
	s.reply.writeBulk(arguments[0])
	return nil
}

func executeSelect(s *session, arguments [][]byte) error {
	if string(arguments[0]) != "0" {
		return redisError("ERR DB index is out of range")
	}
	s.reply.writeOK()
	return nil
}

func executeClient(s *session, arguments [][]byte) error {
	switch subcommand := parseKeyword(arguments[0]); {
	case subcommand == "SETINFO" && len(arguments) == 3:
		s.reply.writeOK()
	case subcommand == "SETNAME" && len(arguments) == 2:
		s.reply.writeOK()
		return s.setName(arguments[1])
	case subcommand == "TRACKING":
		return s.executeTracking(arguments[1:])
	case subcommand == "CACHING" && len(arguments) == 2:
		return s.executeCaching(arguments[1])
	case subcommand == "GETNAME":
		s.reply.writeOptional(codec.Plain([]byte(s.name)), s.name != "")
	case subcommand == "ID":
		s.reply.writeInteger(s.id)
	default:
		return newSubcommandError(subcommand)
	}
	return nil
}

func newSubcommandError(subcommand string) error {
	return redisError(fmt.Sprintf("ERR unknown subcommand or wrong number of arguments for '%s'", subcommand))
}

// executeConfig reports that no parameter of Redis exists.
func executeConfig(s *session, arguments [][]byte) error {
	switch subcommand := parseKeyword(arguments[0]); {
	case subcommand == "GET":
		s.reply.writeMap(0)
		return nil
	case slices.ContainsFunc(arguments, func(name []byte) bool {
		return parseKeyword(name) == "NOTIFY-KEYSPACE-EVENTS"
	}):
		return errNoNotifications
	default:
		return newSubcommandError(subcommand)
	}
}

// executeCommand describes no command. After the error for COMMAND DOCS,
// valkey-cli uses its built-in help.
func executeCommand(s *session, arguments [][]byte) error {
	if len(arguments) > 0 {
		return newSubcommandError(parseKeyword(arguments[0]))
	}
	s.reply.writeArray(0)
	return nil
}
