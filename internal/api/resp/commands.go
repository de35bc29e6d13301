package resp

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
)

// commandClass says when a command is allowed and what it needs.
type commandClass uint8

const (
	classLookup     commandClass = iota // Reads given keys from session.read.
	classRange                          // Reads any number of keys from session.read.
	classWrite                          // Waits for the leader.
	classConnection                     // Reads no keys and never waits.
	classStatus                         // Reads no keys, but takes the locks of other components.
	classHandshake                      // Allowed before authentication.
	classMulti                          // Starts or ends a MULTI block.
)

// command is a row of the command table. Argument counts exclude the name.
type command struct {
	class                      commandClass
	minArguments, maxArguments int
	execute                    func(s *session, arguments [][]byte) error
}

const (
	unlimited          = maxArgumentCount
	maxCommandNameSize = 24
)

var (
	getCommand = &command{classLookup, 1, 1, executeGet}
	// commands is filled by init, because EXEC refers back to it.
	commands map[string]*command
)

func init() {
	commands = map[string]*command{
		"GET":    getCommand,
		"MGET":   {classLookup, 1, unlimited, executeMGet},
		"EXISTS": {classLookup, 1, unlimited, executeExists},
		"TYPE":   {classLookup, 1, 1, executeType},
		"STRLEN": {classLookup, 1, 1, executeStrLen},
		"TTL":    {classLookup, 1, 1, executeTTL},
		"PTTL":   {classLookup, 1, 1, executePTTL},
		"SCAN":   {classRange, 1, 7, executeScan},
		"KEYS":   {classRange, 1, 1, executeKeys},
		"DBSIZE": {classRange, 0, 0, executeDBSize},

		"SISMEMBER":  {classLookup, 2, 2, executeIsMember},
		"SMISMEMBER": {classLookup, 2, unlimited, executeSMIsMember},
		"SMEMBERS":   {classRange, 1, 1, executeSMembers},
		"SCARD":      {classRange, 1, 1, executeMemberCount},
		"SSCAN":      {classRange, 2, 6, executeSScan},
		"HSCAN":      {classRange, 2, 7, executeHScan},
		"HGET":       {classLookup, 2, 2, executeHGet},
		"HMGET":      {classLookup, 2, unlimited, executeHMGet},
		"HEXISTS":    {classLookup, 2, 2, executeIsMember},
		"HGETALL":    {classRange, 1, 1, executeHGetAll},
		"HKEYS":      {classRange, 1, 1, executeHKeys},
		"HVALS":      {classRange, 1, 1, executeHVals},
		"HLEN":       {classRange, 1, 1, executeMemberCount},

		"SET":     {classWrite, 2, 5, executeSet},
		"SETEX":   {classWrite, 3, 3, newSetWithTTL(time.Second)},
		"PSETEX":  {classWrite, 3, 3, newSetWithTTL(time.Millisecond)},
		"SETNX":   {classWrite, 2, 2, executeSetNX},
		"MSET":    {classWrite, 2, unlimited, executeMSet},
		"DEL":     {classWrite, 1, unlimited, executeDel},
		"UNLINK":  {classWrite, 1, unlimited, executeDel},
		"EXPIRE":  {classWrite, 2, 6, newExpire(time.Second)},
		"PEXPIRE": {classWrite, 2, 6, newExpire(time.Millisecond)},
		"PERSIST": {classWrite, 1, 1, executePersist},
		"SADD":    {classWrite, 2, unlimited, newMemberWrite(effectPutIfAbsent, system.Set)},
		"SREM":    {classWrite, 2, unlimited, newMemberWrite(effectDelete, "")},
		"HSET":    {classWrite, 3, unlimited, newFieldWrite(effectPut, replyCount)},
		"HMSET":   {classWrite, 3, unlimited, newFieldWrite(effectPut, replyOK)},
		"HSETNX":  {classWrite, 3, 3, newFieldWrite(effectPutIfAbsent, replyCount)},
		"HDEL":    {classWrite, 2, unlimited, newMemberWrite(effectDelete, "")},

		"MULTI":   {classMulti, 0, 0, executeMulti},
		"EXEC":    {classMulti, 0, 0, executeExec},
		"DISCARD": {classMulti, 0, 0, executeDiscard},

		"HELLO":   {classHandshake, 0, 6, executeHello},
		"AUTH":    {classHandshake, 1, 2, executeAuth},
		"QUIT":    {classHandshake, 0, 0, executeQuit},
		"PING":    {classConnection, 0, 1, executePing},
		"ECHO":    {classConnection, 1, 1, executeEcho},
		"SELECT":  {classConnection, 1, 1, executeSelect},
		"CLIENT":  {classConnection, 1, unlimited, executeClient},
		"CONFIG":  {classConnection, 2, unlimited, executeConfig},
		"COMMAND": {classConnection, 0, unlimited, executeCommand},
		"INFO":    {classStatus, 0, 16, executeInfo},

		"EPILOG.INDEX":        {classLookup, 0, 0, executeIndex},
		"EPILOG.STALENESS":    {classLookup, 0, 0, executeStaleness},
		"EPILOG.MATCHPREFIX":  {classLookup, 2, 2, executeMatchPrefix},
		"EPILOG.MATCHCIDR":    {classLookup, 2, 2, executeMatchCIDR},
		"EPILOG.WRITEINDEX":   {classConnection, 0, 0, executeWriteIndex},
		"EPILOG.MININDEX":     {classConnection, 1, 2, executeMinIndex},
		"EPILOG.MAXSTALENESS": {classConnection, 1, 1, executeMaxStaleness},
		"EPILOG.CONSISTENCY":  {classConnection, 1, 1, executeConsistency},
	}
}

var errNoNotifications = errcode.New(errcode.InvalidRequest,
	"keyspace notifications and pub/sub are not supported, because rereading after a notification can mix two rule "+
		"sets; use a watch: GET /v1/watch, the etcd protocol or `epilog watch`")

var errNoCountersOrScripts = errcode.New(errcode.InvalidRequest,
	"counters and scripts are not supported, because every write is sent to every site; "+
		"count in a local Redis, and write only the resulting blocks here")

var counterOrScriptPattern = regexp.MustCompile(`^(H?INCR|DECR|EVAL|SCRIPT$|FCALL|FUNCTION$)`)

// findCommand returns the command of a request that has a valid argument count.
func findCommand(request [][]byte) (*command, error) {
	name := request[0]
	if len(request) == 2 && isGet(name) {
		return getCommand, nil
	}
	var storage [maxCommandNameSize]byte
	upper := storage[:copy(storage[:], name)]
	for i, character := range upper {
		if 'a' <= character && character <= 'z' {
			upper[i] -= 'a' - 'A'
		}
	}
	found := commands[string(upper)]
	switch count := len(request) - 1; {
	case found == nil && strings.HasSuffix(string(upper), "SUBSCRIBE"):
		return nil, errNoNotifications
	case found == nil && counterOrScriptPattern.MatchString(string(upper)):
		return nil, errNoCountersOrScripts
	case found == nil:
		return nil, redisError(fmt.Sprintf("ERR unknown command '%.64s'", name))
	case count < found.minArguments || count > found.maxArguments:
		return nil, newArgumentCountError(name)
	}
	return found, nil
}

func isGet(name []byte) bool {
	const lowerCaseBit = 'a' - 'A'
	return len(name) == 3 && name[0]|lowerCaseBit == 'g' && name[1]|lowerCaseBit == 'e' && name[2]|lowerCaseBit == 't'
}

func newArgumentCountError(name []byte) error {
	return redisError(fmt.Sprintf("ERR wrong number of arguments for '%s' command", bytes.ToLower(name)))
}

// parseKeyword returns the start of an option or subcommand in upper case.
func parseKeyword(argument []byte) string {
	const maxKeywordSize = 64
	return strings.ToUpper(string(argument[:min(len(argument), maxKeywordSize)]))
}

func parseInteger(name string, argument []byte, minimum, maximum uint64) (uint64, error) {
	number, err := strconv.ParseUint(string(argument), 10, 64)
	if err != nil || number < minimum || number > maximum {
		return 0, errcode.New(errcode.InvalidRequest, "%s is %.32q, expected an integer from %d to %d", name, argument,
			minimum, maximum)
	}
	return number, nil
}

// parseDuration reads a count of unit that is at least minimum.
func parseDuration(name string, argument []byte, minimum uint64, unit time.Duration) (time.Duration, error) {
	count, err := parseInteger(name, argument, minimum, uint64(math.MaxInt64/unit))
	return time.Duration(count) * unit, err
}
