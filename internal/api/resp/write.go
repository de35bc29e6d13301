package resp

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
)

// writeEffect is what a write command does to each of its keys.
type writeEffect uint8

const (
	effectPut writeEffect = iota
	effectDelete
	effectPutIfAbsent
	effectPutIfPresent
	// effectExpire gives an existing key the command's ttl, and deletes it if that is not positive.
	effectExpire
	effectPersist
)

// replyKind is how a write command answers.
type replyKind uint8

const (
	// replyCount is the number of keys that were added, deleted or given another expiry.
	replyCount replyKind = iota
	replyOK
	// replyOKOrNull is null if that number is 0.
	replyOKOrNull
)

// expiryRules holds the options of EXPIRE.
type expiryRules struct{ ifPermanent, ifExpiring, ifLater, ifEarlier bool }

// writeCommand is a parsed write. It owns its bytes: the leader may still use them after a timeout.
type writeCommand struct {
	effect writeEffect
	reply  replyKind
	// prefix, that of a set or hash, precedes each of names in a key.
	prefix []byte
	names  [][]byte
	// collectionType is what the command declares for prefix if it puts a member, or "".
	collectionType system.CollectionType
	// mayNameCollection is set if the outcome of NX or XX may depend on a set or hash with the name of the key.
	mayNameCollection bool
	// confirmsAbsentType is set if the leader can be asked whether another node has just declared that name.
	confirmsAbsentType bool
	// hasDroppedMember is set for a SADD if a rollout drops one of its members, and for SET NX or HSETNX if one
	// drops its key at the caller's site.
	hasDroppedMember bool
	// isUnresolved is set while only the upstream of a scoped follower knows mayNameCollection or hasDroppedMember.
	isUnresolved bool
	// values has one element for each name, or none.
	values [][]byte
	ttl    time.Duration
	rules  expiryRules
}

func (c *writeCommand) isSetAdd() bool { return c.effect == effectPutIfAbsent && c.values == nil }

// measureSize returns the bytes of the keys and values of c.
func (c *writeCommand) measureSize() int {
	size := len(c.prefix) * len(c.names)
	for _, parts := range [...][][]byte{c.names, c.values} {
		for _, part := range parts {
			size += len(part)
		}
	}
	return size
}

func cloneArguments(arguments [][]byte) [][]byte {
	clones := make([][]byte, len(arguments))
	for i, argument := range arguments {
		clones[i] = bytes.Clone(argument)
	}
	return clones
}

// queuePairs queues command for arguments that alternate names and values.
func (s *session) queuePairs(command writeCommand, arguments ...[]byte) error {
	if len(arguments)%2 != 0 {
		return newArgumentCountError(s.commandName)
	}
	for pair := range slices.Chunk(cloneArguments(arguments), 2) {
		command.names, command.values = append(command.names, pair[0]), append(command.values, pair[1])
	}
	return s.queueWrite(command)
}

func executeSet(s *session, arguments [][]byte) (err error) {
	command := writeCommand{reply: replyOK}
	for options := arguments[2:]; len(options) > 0; options = options[1:] {
		switch keyword := parseKeyword(options[0]); {
		case keyword == "NX" && command.effect == effectPut:
			command.effect, command.reply = effectPutIfAbsent, replyOKOrNull
		case keyword == "XX" && command.effect == effectPut:
			command.effect, command.reply = effectPutIfPresent, replyOKOrNull
		case (keyword == "EX" || keyword == "PX") && command.ttl == 0 && len(options) > 1:
			unit := time.Second
			if keyword == "PX" {
				unit = time.Millisecond
			}
			if command.ttl, err = parseDuration(keyword, options[1], 1, unit); err != nil {
				return err
			}
			options = options[1:]
		default:
			return errcode.New(errcode.InvalidRequest,
				"syntax error at %q, expected SET key value [NX|XX] [EX seconds|PX milliseconds]", keyword)
		}
	}
	return s.queuePairs(command, arguments[:2]...)
}

func executeSetNX(s *session, arguments [][]byte) error {
	return s.queuePairs(writeCommand{effect: effectPutIfAbsent}, arguments...)
}

func executeMSet(s *session, arguments [][]byte) error {
	return s.queuePairs(writeCommand{reply: replyOK}, arguments...)
}

func executeDel(s *session, keys [][]byte) error {
	return s.queueWrite(writeCommand{effect: effectDelete, names: cloneArguments(keys)})
}

// parseTTL fails with the errors of Redis. It returns 0 for a count that is negative.
func (s *session) parseTTL(argument []byte, unit time.Duration, minimum int64) (time.Duration, error) {
	count, err := strconv.ParseInt(string(argument), 10, 64)
	if err != nil {
		return 0, redisError("ERR value is not an integer or out of range")
	}
	if count < minimum || count > int64(math.MaxInt64/unit) {
		return 0, redisError(fmt.Sprintf("ERR invalid expire time in '%s' command", bytes.ToLower(s.commandName)))
	}
	return time.Duration(max(count, 0)) * unit, nil
}

func newSetWithTTL(unit time.Duration) func(*session, [][]byte) error {
	return func(s *session, arguments [][]byte) error {
		ttl, err := s.parseTTL(arguments[1], unit, 1)
		if err != nil {
			return err
		}
		return s.queuePairs(writeCommand{reply: replyOK, ttl: ttl}, arguments[0], arguments[2])
	}
}

func newExpire(unit time.Duration) func(*session, [][]byte) error {
	return func(s *session, arguments [][]byte) (err error) {
		command := writeCommand{effect: effectExpire, names: cloneArguments(arguments[:1])}
		if command.rules, err = parseExpiryRules(arguments[2:]); err != nil {
			return err
		}
		if command.ttl, err = s.parseTTL(arguments[1], unit, math.MinInt64); err != nil {
			return err
		}
		return s.queueWrite(command)
	}
}

func parseExpiryRules(options [][]byte) (rules expiryRules, err error) {
	for _, option := range options {
		switch parseKeyword(option) {
		case "NX":
			rules.ifPermanent = true
		case "XX":
			rules.ifExpiring = true
		case "GT":
			rules.ifLater = true
		case "LT":
			rules.ifEarlier = true
		default:
			return rules, redisError(fmt.Sprintf("ERR Unsupported option %.64s", option))
		}
	}
	switch {
	case rules.ifPermanent && rules != expiryRules{ifPermanent: true}:
		err = redisError("ERR NX and XX, GT or LT options at the same time are not compatible")
	case rules.ifLater && rules.ifEarlier:
		err = redisError("ERR GT and LT options at the same time are not compatible")
	}
	return rules, err
}

func executePersist(s *session, keys [][]byte) error {
	return s.queueWrite(writeCommand{effect: effectPersist, names: cloneArguments(keys)})
}

// newMemberWrite returns the command that applies effect to members of the set or hash arguments[0].
func newMemberWrite(effect writeEffect, collectionType system.CollectionType) func(*session, [][]byte) error {
	return func(s *session, arguments [][]byte) error {
		prefix, err := s.buildMemberKey(arguments[0], nil)
		if err != nil {
			return err
		}
		return s.queueWrite(writeCommand{
			effect: effect, prefix: bytes.Clone(prefix), names: cloneArguments(arguments[1:]),
			collectionType: collectionType,
		})
	}
}

// newFieldWrite is newMemberWrite for arguments that alternate fields and values.
func newFieldWrite(effect writeEffect, reply replyKind) func(*session, [][]byte) error {
	return func(s *session, arguments [][]byte) error {
		prefix, err := s.buildMemberKey(arguments[0], nil)
		if err != nil {
			return err
		}
		command := writeCommand{effect: effect, reply: reply, prefix: bytes.Clone(prefix), collectionType: system.Hash}
		return s.queuePairs(command, arguments[1:]...)
	}
}
