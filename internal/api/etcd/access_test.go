package etcd

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/hulvane/epilog/test/accesstest"
)

const (
	ownKey, publicKey = `"key":<own/key>`, `"key":<public>`
	ownRange          = `"key":<own/>,"range_end":<own0>`
	// openRange starts inside the prefix, and has no end.
	openRange = `"key":<own/>,"range_end":"AA=="`
	putOwnKey = `{"request_put":{` + ownKey + `}}`
)

// accessTable has requests in JSON, in which <text> stands for its base64.
var accessTable = []struct {
	needed       accesstest.Right
	method, body string
}{
	{accesstest.Public, "AuthStatus", `{}`},
	{accesstest.Token, "Authenticate", `{"name":"any","password":"SECRET"}`},
	{accesstest.Status, "Status", `{}`},
	{accesstest.Status, "Alarm", `{}`},
	{accesstest.Status, "MemberList", `{}`},

	{accesstest.Read, "Range", `{` + ownKey + `}`},
	{accesstest.Read, "Range", `{` + ownRange + `,"revision":3,"sort_order":"DESCEND","limit":1}`},
	{accesstest.ReadAll, "Range", `{` + openRange + `}`},
	{accesstest.ReadAll, "Range", `{` + openRange + `,"count_only":true,"revision":3}`},
	{accesstest.Read, "RangeStream", `{` + ownRange + `}`},
	{accesstest.ReadAll, "RangeStream", `{` + openRange + `}`},
	{accesstest.Read, "Watch", `{"create_request":{` + ownRange + `,"start_revision":2,"prev_kv":true}}`},
	{accesstest.ReadAll, "Watch", `{"create_request":{` + openRange + `,"start_revision":2}}`},
	{accesstest.Read, "Txn", `{"compare":[{` + ownKey + `}],"failure":[{"request_range":{` + ownRange + `}}]}`},
	{accesstest.ReadAll, "Txn", `{"compare":[{` + openRange + `}]}`},
	{accesstest.ReadAll, "Txn", `{"success":[{"request_txn":{"success":[{"request_range":{` + openRange + `}}]}}]}`},

	{accesstest.Write, "Put", `{` + ownKey + `,"prev_kv":true}`},
	{accesstest.Write, "Put", `{` + ownKey + `,"ignore_value":true}`},
	{accesstest.Write, "Txn", `{"success":[` + putOwnKey + `,{"request_range":{` + ownRange + `}}]}`},
	{accesstest.WriteAll, "Txn", `{"success":[` + putOwnKey + `,{"request_range":{` + openRange + `}}]}`},
	{accesstest.WriteAll, "Txn", `{"compare":[{` + publicKey + `}],"success":[` + putOwnKey + `]}`},
	{accesstest.WriteAll, "Txn", `{"success":[` + putOwnKey + `],"failure":[{"request_put":{` + publicKey + `}}]}`},
	{accesstest.WriteAll, "Txn", `{"success":[{"request_txn":{"success":[{"request_put":{` + publicKey + `}}]}}]}`},
	// SeedLeases describes leases 1 and 3.
	{accesstest.WriteAny, "LeaseGrant", `{"TTL":600}`},
	{accesstest.Token, "LeaseLeases", `{}`},
	{accesstest.Token, "LeaseTimeToLive", `{"ID":3}`},
	{accesstest.Read, "LeaseTimeToLive", `{"ID":1,"keys":true}`},
	{accesstest.ReadAll, "LeaseTimeToLive", `{"ID":3,"keys":true}`},
	{accesstest.Write, "LeaseKeepAlive", `{"ID":1}`},
	{accesstest.WriteAll, "LeaseKeepAlive", `{"ID":3}`},
	{accesstest.Write, "Put", `{"key":<own/narrow/new>,"lease":1}`},
	{accesstest.WriteAll, "Put", `{` + ownKey + `,"lease":3}`},
	{accesstest.Write, "Put", `{"key":<own/lease-3>,"ignore_lease":true}`},
	{accesstest.Write, "LeaseRevoke", `{"ID":1}`},
	{accesstest.WriteAll, "LeaseRevoke", `{"ID":3}`},

	{accesstest.Write, "DeleteRange", `{` + ownRange + `,"prev_kv":true}`},
	{accesstest.WriteAll, "DeleteRange", `{"key":<own/>,"range_end":<z>,"prev_kv":true}`},
}

// publicPaths holds the gateway's endpoints that are not methods.
var publicPaths = []string{"/version", "/health", "/livez", "/readyz", "/readyz/linearizable_read"}

var (
	bytesPattern   = regexp.MustCompile(`<[^>]*>`)
	refusalPattern = regexp.MustCompile(`permission denied|user name is empty|invalid auth token|authentication failed|needs a token`)
)

func expandBody(body, secret string) string {
	return bytesPattern.ReplaceAllStringFunc(strings.ReplaceAll(body, "SECRET", secret), func(text string) string {
		return `"` + base64.StdEncoding.EncodeToString([]byte(text[1:len(text)-1])) + `"`
	})
}

// classifyResponse goes by the text, because a watch is refused inside a successful response.
func classifyResponse(outcome accesstest.Outcome, response string) (accesstest.Outcome, string) {
	if refusalPattern.MatchString(response) {
		outcome = accesstest.Refused
	} else if strings.Contains(response, `"canceled":true`) {
		outcome = accesstest.Failed
	}
	return outcome, response
}

// callGRPC sends a request in JSON as protobuf, and returns the responses in JSON.
func (f *fixture) callGRPC(connection *grpc.ClientConn, m *method, secret, body string) (accesstest.Outcome, string) {
	found, err := protoregistry.GlobalFiles.FindDescriptorByName(
		protoreflect.FullName("etcdserverpb." + m.service + "." + m.name))
	requireError(f.t, err, nil)
	descriptor := found.(protoreflect.MethodDescriptor)
	request, response := dynamicpb.NewMessage(descriptor.Input()), dynamicpb.NewMessage(descriptor.Output())
	requireError(f.t, protojson.Unmarshal([]byte(body), request), nil)
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(f.ctx, rpctypes.TokenFieldNameGRPC, secret))
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true},
		"/etcdserverpb."+m.service+"/"+m.name)
	requireError(f.t, err, nil)
	_ = stream.SendMsg(request) // RecvMsg returns the cause of a failure.
	var output string
	for m.name != "Watch" || !accesstest.IsWatchComplete(output) {
		if err := stream.RecvMsg(response); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return accesstest.Failed, output + err.Error()
		}
		encoded, err := jsonEncoding{}.encodeMessage(response)
		requireError(f.t, err, nil)
		output += string(encoded)
	}
	return accesstest.Succeeded, output
}

func runAccessTable(t *testing.T, usesGRPC bool) {
	methods := map[string]*method{}
	for _, m := range listMethods() {
		methods[m.name] = &m
	}
	accesstest.RunForEachCaller(t, func(t *testing.T, caller *accesstest.Caller) {
		caller.SeedLeases(t)
		f := startServer(t, caller.Node, Config{IsLoopback: caller.IsLoopback})
		connection, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		requireError(t, err, nil)
		defer connection.Close()
		for _, row := range accessTable {
			m, body := methods[row.method], expandBody(row.body, caller.Secret)
			if m.service == "Lease" && caller.Secret == "" {
				row.needed = accesstest.Token // anonymous-read covers no lease.
			}
			caller.CheckRequest(t, row.method+" "+row.body, row.needed, func() (accesstest.Outcome, string) {
				if usesGRPC {
					return classifyResponse(f.callGRPC(connection, m, caller.Secret, body))
				}
				return classifyResponse(caller.SendHTTP(t, "http://"+f.address, "POST /v3/"+m.gatewayPath+" "+body))
			})
		}
		for _, path := range publicPaths {
			caller.CheckRequest(t, path, accesstest.Public, func() (accesstest.Outcome, string) {
				return caller.SendHTTP(t, "http://"+f.address, "GET "+path+"?verbose")
			})
		}
	})
}

func TestEachGRPCMethodAgainstEachCaller(t *testing.T) { runAccessTable(t, true) }

func TestEachGatewayEndpointAgainstEachCaller(t *testing.T) { runAccessTable(t, false) }

func TestAccessTableHasEveryEndpoint(t *testing.T) {
	var endpoints, covered []string
	for _, m := range listMethods() {
		endpoints = append(endpoints, m.name)
	}
	// An http.ServeMux cannot list its patterns.
	for _, fileName := range []string{"health.go", "gateway.go"} {
		source, err := os.ReadFile(fileName)
		requireError(t, err, nil)
		for _, match := range regexp.MustCompile(`\.Handle\w*\("(?:\w+ )?(/[^"]*)",`).FindAllSubmatch(source, -1) {
			endpoints = append(endpoints, string(match[1]))
		}
	}
	for _, row := range accessTable {
		covered = append(covered, row.method)
	}
	accesstest.RequireRows(t, endpoints, append(covered, publicPaths...))
}
