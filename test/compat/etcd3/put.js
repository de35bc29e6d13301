// Usage: node put.js ADDRESS TOKEN KEY
// Puts the key once, with the client's default retries, and prints the result.
import { Etcd3 } from "etcd3";

const [address, token, key] = process.argv.slice(2);
const client = new Etcd3({ hosts: address, auth: { username: "epilog", password: token } });
try {
  await client.put(key).value("1");
  console.log("OK");
} catch (error) {
  console.log(String(error));
} finally {
  client.close();
}
