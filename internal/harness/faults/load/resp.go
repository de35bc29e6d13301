package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

// maxReplyLength exceeds every string and array of the workload.
const maxReplyLength = 1 << 20

// errorCodePattern finds the code in "WORD code: message" and "epilog: code: message".
var errorCodePattern = regexp.MustCompile(`^\S+ ([a-z_]+): `)

// respClient opens a connection for each call, because read options are connection state.
type respClient struct {
	address, token string
	dial           DialFunc
}

// NewRESPClient returns a Client of the Redis protocol.
func NewRESPClient(address, token string, dial DialFunc) Client {
	return &respClient{address, token, dial}
}

func (*respClient) GetFeatures() Features {
	return Features{Protocol: "resp", Writes: true, LinearizableReads: true}
}

func (*respClient) Close() {}

func (*respClient) Watch(context.Context, string, uint64, func(uint64, []checker.Op)) error {
	return errors.ErrUnsupported
}

// sendCommands pipelines commands and returns their replies, up to the first error.
func (c *respClient) sendCommands(ctx context.Context, commands ...[]string) (replies []any, err error) {
	connection, err := c.dial(ctx, "tcp", c.address)
	if err != nil {
		return nil, &Error{codeNotSent, err.Error()}
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	var encoded []byte
	for _, command := range append([][]string{{"AUTH", c.token}}, commands...) {
		encoded = fmt.Appendf(encoded, "*%d\r\n", len(command))
		for _, argument := range command {
			encoded = fmt.Appendf(encoded, "$%d\r\n%s\r\n", len(argument), argument)
		}
	}
	reader := bufio.NewReader(connection)
	if _, err = connection.Write(encoded); err == nil {
		_, err = readReply(reader)
	}
	for err == nil && len(replies) < len(commands) {
		var reply any
		if reply, err = readReply(reader); err == nil {
			replies = append(replies, reply)
		}
	}
	return replies, err
}

// readReply returns a RESP2 value as nil, a string, an int64 or an []any.
func readReply(reader *bufio.Reader) (any, error) {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	kind, text := line[0], strings.TrimSpace(string(line[1:]))
	number, err := strconv.ParseInt(text, 10, 64)
	switch match := errorCodePattern.FindStringSubmatch(text); {
	case kind == '+':
		return text, nil
	case kind == '-' && match != nil:
		return nil, &Error{match[1], text}
	case kind == ':' && err == nil:
		return number, nil
	case kind != '$' && kind != '*' || err != nil || number > maxReplyLength:
		return nil, newMalformedError("the reply starts with %q", line)
	case number < 0:
		return nil, nil
	case kind == '$':
		content := make([]byte, number+int64(len("\r\n")))
		_, err := io.ReadFull(reader, content)
		return string(content[:number]), err
	}
	var elements []any
	for range number {
		element, err := readReply(reader)
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}

// Write also requires the connection to read its own write.
func (c *respClient) Write(ctx context.Context, request *checker.Request) (uint64, error) {
	command, marker := []string{"MSET"}, request.Ops[0]
	for _, op := range request.Ops {
		command = append(command, op.Key, op.Value)
	}
	replies, err := c.sendCommands(ctx, command, []string{"EPILOG.WRITEINDEX"}, []string{"GET", marker.Key})
	switch {
	case len(replies) == 0:
		return 0, err
	case len(replies) == 1:
		return 0, nil
	case len(replies) == 3 && replies[2] != marker.Value:
		return 0, newMalformedError("GET after MSET on one connection returned %v, expected %q", replies[2],
			marker.Value)
	}
	index, _ := replies[1].(int64)
	return uint64(index), nil
}

// Read sends a plain GET or MGET, as a proxy would, if query has one key or a
// maximum staleness. Otherwise it asks for the index and staleness too.
func (c *respClient) Read(ctx context.Context, query checker.Query) (checker.Answer, error) {
	commands := [][]string{{"EPILOG.MININDEX", fmt.Sprint(query.MinIndex), fmt.Sprint(serverTimeout.Milliseconds())}}
	if query.MaxStaleness != 0 {
		commands = append(commands, []string{"EPILOG.MAXSTALENESS", fmt.Sprint(query.MaxStaleness.Milliseconds())})
	}
	if query.Linearizable {
		commands = append(commands, []string{"EPILOG.CONSISTENCY", "LINEARIZABLE"})
	}
	getValues, parseReply := append([]string{"MGET"}, query.Keys...), parseValues
	switch {
	case len(query.Keys) == 1:
		commands = append(commands, []string{"GET", query.Keys[0]})
		parseReply = func(keys []string, value any) (checker.Answer, error) { return parseValues(keys, []any{value}) }
	case query.MaxStaleness != 0:
		commands = append(commands, getValues)
	default:
		commands = append(commands, []string{"MULTI"}, getValues, []string{"EPILOG.INDEX"},
			[]string{"EPILOG.STALENESS"}, []string{"EXEC"})
		parseReply = parseIndexedValues
	}
	replies, err := c.sendCommands(ctx, commands...)
	if err != nil {
		return checker.Answer{}, err
	}
	return parseReply(query.Keys, replies[len(replies)-1])
}

func parseValues(keys []string, reply any) (answer checker.Answer, err error) {
	values, _ := reply.([]any)
	if len(values) != len(keys) {
		return answer, newMalformedError("the reply is %v, expected %d values", reply, len(keys))
	}
	for i, value := range values {
		if value != nil {
			answer.Items = append(answer.Items, checker.Item{Key: keys[i], Value: fmt.Sprint(value)})
		}
	}
	return answer, nil
}

func parseIndexedValues(keys []string, reply any) (checker.Answer, error) {
	if results, _ := reply.([]any); len(results) == 3 {
		answer, err := parseValues(keys, results[0])
		if milliseconds, isKnown := results[2].(int64); isKnown {
			answer.Staleness = new(time.Duration(milliseconds) * time.Millisecond)
		}
		if index, _ := results[1].(int64); index > 0 {
			answer.Index = uint64(index)
			return answer, err
		}
	}
	return checker.Answer{}, newMalformedError("EXEC returned %v, expected values, an index and a staleness", reply)
}
