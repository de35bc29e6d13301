package metrics

import (
	etcdapi "github.com/hulvane/epilog/internal/api/etcd"
	httpapi "github.com/hulvane/epilog/internal/api/http"
	respapi "github.com/hulvane/epilog/internal/api/resp"
)

// AddHTTP adds the counters of the HTTP API.
func (r *Registry) AddHTTP(protocol string, handler *httpapi.Handler) {
	r.addCollector(func(output sampleWriter) {
		stats := handler.Stats()
		writeRequests(output, protocol, stats.Requests, stats.Errors)
	})
}

// AddEtcd adds the counters of the etcd protocol.
func (r *Registry) AddEtcd(protocol string, server *etcdapi.Server) {
	r.addCollector(func(output sampleWriter) {
		stats := server.Stats()
		writeRequests(output, protocol, stats.Requests, stats.Errors)
	})
}

// AddRESP adds the counters of one listener of the Redis protocol.
func (r *Registry) AddRESP(protocol string, server *respapi.Server) {
	r.addCollector(func(output sampleWriter) {
		stats := server.Stats()
		writeRequests(output, protocol, uint64(stats.Commands), map[string]uint64{
			"error_reply": uint64(stats.Errors), "protocol_error": uint64(stats.ProtocolErrors),
			"overloaded": uint64(stats.Overloads),
		})
		output.addGauge("client_connections", "Open connections of the Redis protocol.", float64(stats.OpenConnections),
			"protocol", protocol)
		output.addCounter("client_connections_refused_total", "Connections of the Redis protocol beyond the limit.",
			uint64(stats.RefusedConnections), "protocol", protocol)
	})
}

func writeRequests[Code ~string](
	output sampleWriter, protocol string, requestCount uint64, errorCounts map[Code]uint64,
) {
	output.addCounter("client_requests_total", "Client requests and commands.", requestCount, "protocol", protocol)
	for code, errorCount := range errorCounts {
		output.addCounter("client_errors_total", "Failed client requests, by the protocol's error code.", errorCount,
			"protocol", protocol, "code", string(code))
	}
}
