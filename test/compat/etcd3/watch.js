// Usage: node watch.js ADDRESS PREFIX MAX_MESSAGE_SIZE
// Prints one line for each connection, disconnection and response with events.
import { Etcd3 } from "etcd3";

const [address, prefix, maxMessageSize] = process.argv.slice(2);
const client = new Etcd3({
  hosts: address,
  grpcOptions: { "grpc.max_receive_message_length": Number(maxMessageSize) },
});
const watcher = client.watch().prefix(prefix).watcher();

watcher.on("connected", () => console.log("connected"));
watcher.on("disconnected", (/** @type {Error} */ error) => console.log(`disconnected: ${error.message}`));
watcher.on("data", (/** @type {import("etcd3").IWatchResponse} */ response) => {
  if (response.events.length > 0) {
    console.log(`${response.events.length} events`);
  }
});
