# One site: its peer and its trainer. docs/containers.md has the steps.
name: swarmledger

services:
  peer:
    image: swarmledger
    build:
      context: ..
      dockerfile: packaging/Dockerfile
    restart: unless-stopped
    stop_grace_period: 30s
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits:
      nofile: 65536
    tmpfs: [/tmp]
    ports:
      - "7400:7400"
      # The API is plain HTTP, so only this host and the trainer reach it.
      - "127.0.0.1:7401:7401"
    environment:
      XDG_STATE_HOME: /state
      # The containers' network stays inside this host.
      SWARMLEDGER_ALLOW_PLAIN_HTTP: "1"
    volumes:
      - /var/lib/swarmledger/site:/site
      # The site's privacy spending in all of its studies.
      - /var/lib/swarmledger/.local/state:/state
      # The host's memory outlives the container, so the peer can tell a restart from a rolled-back disk.
      - /dev/shm/swarmledger:/dev/shm
      - handover:/site/handover

  trainer:
    image: ${TRAINER_IMAGE:-trainer}
    user: "10001:10001"
    # A trainer exits with 0 when the study has finished.
    restart: on-failure
    depends_on: [peer]
    # PyTorch's data loaders pass batches through shared memory.
    shm_size: 2gb
    environment:
      # The image has no account for this user ID. PyTorch and Hugging Face need a name and a home for their caches.
      USER: trainer
      HOME: /tmp
      SWARMLEDGER_URL: http://peer:7401
      SWARMLEDGER_ALLOW_PLAIN_HTTP: "1"
      SWARMLEDGER_TOKEN_FILE: /run/secrets/trainer_token
      SWARMLEDGER_STATE_DIRECTORY: /state
    # The trainer gets its own token, and neither the site's key nor its voting token. The peer gets no training data.
    secrets: [trainer_token]
    volumes:
      - ${TRAINING_DATA:-/srv/training-data}:/data:ro
      - /var/lib/swarmledger/trainer:/state
      # Holds only the sockets that pass shared memory. Without it, updates and models travel over HTTP.
      - handover:/site/handover:ro

volumes:
  handover:
    driver_opts:
      type: tmpfs
      device: tmpfs
      o: uid=10001,gid=10001,mode=0700

secrets:
  trainer_token:
    file: /var/lib/swarmledger/site/trainer.token
