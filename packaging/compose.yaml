# Three sites on one machine, to try Cobble. docs/operators/installing.md says how to get the image, and how to run a real node.
#
#   docker compose up --detach
#   docker compose exec lyon cobble wait
#   docker compose exec lyon cobble key create me
#
# S3 is then at http://127.0.0.1:9000, and through the other sites at ports 9010 and 9020.
name: cobble

x-node: &node
  image: ${COBBLE_IMAGE:-localhost/cobble}
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]

x-environment: &environment
  COBBLE_CAPACITY: 100GB
  COBBLE_JOIN_FILE: /var/lib/cobble-join/token

services:
  lyon:
    <<: *node
    hostname: lyon
    environment: {<<: *environment, COBBLE_ZONE: lyon, COBBLE_ADVERTISE: "lyon:9002", COBBLE_FIRST_NODES: "3"}
    ports: ["127.0.0.1:9000:9000"]
    volumes: ["lyon:/var/lib/cobble", "lyon-notes:/var/cache/cobble", "join:/var/lib/cobble-join"]
  gent:
    <<: *node
    hostname: gent
    environment: {<<: *environment, COBBLE_ZONE: gent, COBBLE_ADVERTISE: "gent:9002"}
    ports: ["127.0.0.1:9010:9000"]
    volumes: ["gent:/var/lib/cobble", "gent-notes:/var/cache/cobble", "join:/var/lib/cobble-join:ro"]
  porto:
    <<: *node
    hostname: porto
    environment: {<<: *environment, COBBLE_ZONE: porto, COBBLE_ADVERTISE: "porto:9002"}
    ports: ["127.0.0.1:9020:9000"]
    volumes: ["porto:/var/lib/cobble", "porto-notes:/var/cache/cobble", "join:/var/lib/cobble-join:ro"]

volumes: {lyon: {}, gent: {}, porto: {}, lyon-notes: {}, gent-notes: {}, porto-notes: {}, join: {}}
